global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: relay
    static_configs:
      - targets: ["127.0.0.1:8000"]  # List every gateway.
    # If the gateways have API keys, give it one from `relay keys create operator`, and no admin key.
    # authorization: {credentials_file: /etc/prometheus/relay-key}
