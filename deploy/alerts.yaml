# Warning signs for the promises in docs/guarantees.md. Every gateway reports every ring, hence each `max`.
# Each pool numbers its rings from 0.
groups:
  - name: Output is exactly the unsplit model's
    rules:
      - alert: RelayRingsDisagree
        expr: increase(relay:disagreements_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Two rings gave different tokens for one stream, so a machine is broken. The gateway's log names the rings.
      - alert: RelayStageGivesNaN
        expr: max by (pool, ring, stage) (delta(relay:stage_non_finite_steps[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: Stage {{ $labels.stage }} of ring {{ $labels.ring }} computed a NaN. Suspect its memory.

  - name: Streams go on through any failure
    rules:
      - alert: RelayGatewayDown
        expr: up{job="relay"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The gateway at {{ $labels.instance }} does not answer.
      - alert: RelayNoRing
        expr: >
          (max by (instance, model_name) (relay:pool_named) == 1 unless on (instance, model_name) relay:ring_up == 1)
          or on (instance) (up{job="relay"} == 1 unless on (instance) relay:ring_up == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no ring{{ with $labels.model_name }} for {{ . }}{{ end }}, and its streams will soon end as stalled. `relay status` says why."
      - alert: RelayRingDown
        expr: max by (pool, ring) (relay:ring_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Ring {{ $labels.ring }} has not been mended. It may need a spare.
      - alert: RelayStageHasNoCopy
        expr: max by (pool, ring, stage) (relay:stage_recompute_seconds) > 3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >
            Losing stage {{ $labels.stage }} of ring {{ $labels.ring }} would stall streams for about {{ $value | humanizeDuration }},
            since no partner has its pages. Join a spare in its city.
      - alert: RelayLostCityWouldStall
        expr: max by (pool, ring) (relay:city_recompute_seconds) > 60
        for: 15m
        labels: {severity: info}
        annotations:
          summary: >
            Losing one of ring {{ $labels.ring }}'s cities would stall streams for about {{ $value | humanizeDuration }}.
            More rings would each hold fewer rows.
      - alert: RelayRingKeepsChanging
        expr: max by (pool, ring) (changes(relay:ring_generation[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: Ring {{ $labels.ring }} changes its machines again and again.

  - name: Every accepted request ends complete, or says why not
    rules:
      # An outcome's counter is born at its first request, which `increase` alone would miss.
      - alert: RelayStreamsFail
        expr: >
          increase(relay:requests_total{outcome=~"stalled|non_finite|harmful|internal_error"}[10m]) > 0
          or (relay:requests_total{outcome=~"stalled|non_finite|harmful|internal_error"}
          unless relay:requests_total offset 10m)
        labels: {severity: warning}
        annotations:
          summary: Streams have ended as {{ $labels.outcome }}.
      - alert: RelayTenantBarred
        expr: increase(relay:tenants_barred_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A tenant's requests keep killing stages. The log of {{ $labels.instance }} names it. Revoke its key.
      - alert: RelayOverloaded
        expr: sum(relay:queued_requests) > 0 or sum(rate(relay:requests_total{outcome="full"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Requests have been queued or refused for ten minutes. Add a ring.
      - alert: RelayGatewayLags
        expr: histogram_quantile(0.99, rate(relay:event_loop_lag_seconds_bucket[5m])) > 0.25 or histogram_quantile(0.99, rate(relay:core_loop_lag_seconds_bucket[5m])) > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Every stream at {{ $labels.instance }} is being delayed. Add a gateway.

  - name: Speculation is never slower than off
    rules:
      - alert: RelayDraftsAreWasted
        expr: >
          max by (pool, ring) (rate(vllm:spec_decode_num_accepted_tokens_total[5m]))
          < 0.02 * max by (pool, ring) (rate(vllm:spec_decode_num_draft_tokens_total[5m]))
          and max by (pool, ring) (relay:stage_busy_ratio) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Ring {{ $labels.ring }} is busy with drafts that are nearly all wrong. Check that the drafter is this model's.
      - alert: RelayLinkOnTcp  # Delete this one if you run with --tcp-only.
        expr: max by (source, target) (relay:link_packet_bytes{source!="this gateway"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.source }} reaches {{ $labels.target }} by TCP, so each lost packet stalls it. `relay status` says why."

  - name: A key that was meant to end is refused everywhere
    rules:
      - alert: RelayKeyNotRevoked
        expr: relay:keys_not_in_file > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >
            The --api-keys file of {{ $labels.instance }} lacks {{ $value }} of the cluster's keys, which other gateways still take.
            `relay status` names the `relay keys revoke` that ends them.
      - alert: RelayUsageUnsaved
        expr: relay:usage_unsaved > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot save usage, and would lose it if it stopped. `relay status` says why."
      - alert: RelayKeysNeedAttention
        expr: relay:key_notices{kind!="not_revoked"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the notice {{ $labels.kind }} about its API keys. `relay status` says what to do."
