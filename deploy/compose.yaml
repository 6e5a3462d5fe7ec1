# A ring of two stages and a spare, on one host. From this folder:
#
#   docker compose up --detach --wait first
#   (umask 077; echo "RELAY_TOKEN=$(docker compose exec -T first relay token)" >> .env)
#   docker compose up --detach
#   docker compose logs first     # It has the API keys.
#
# Keep .env: a machine that has joined still needs its token at each start, even after that has expired.
# For a model of your own, put it in ./models, and first put MODEL=/models/NAME.gguf in .env.
name: relay

x-machine: &machine
  build: ..
  init: true
  restart: unless-stopped
  stop_grace_period: 620s  # It may take 600 s to finish its streams and hand its stage over.
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]

services:
  first:
    <<: *machine
    command: [serve]
    environment:
      RELAY_MODEL: ${MODEL:-toy}
      RELAY_STAGES: "2"
      RELAY_HOST: 0.0.0.0
      RELAY_SITE: first
      RELAY_ADVERTISE: first  # A container's name outlasts its address.
      RELAY_MEMORY_GB: ${MEMORY_GB:-2}  # Or each would take 80% of the host's.
    ports: ["127.0.0.1:8000:8000"]
    volumes: ["first:/var/lib/relay", "./models:/models:ro"]
    healthcheck:  # Ready to admit the others. /health would wait for them.
      test: [CMD-SHELL, "relay token --hours 0 > /dev/null"]
      interval: 10s
      start_period: 10m

  second:
    <<: *machine
    command: [join]
    environment:
      RELAY_TOKEN: ${RELAY_TOKEN:-}
      RELAY_SITE: second
      RELAY_ADVERTISE: second
      RELAY_MEMORY_GB: ${MEMORY_GB:-2}
    volumes: ["second:/var/lib/relay"]

  third:
    <<: *machine
    command: [join]
    environment:
      RELAY_TOKEN: ${RELAY_TOKEN:-}
      RELAY_SITE: third
      RELAY_ADVERTISE: third
      RELAY_MEMORY_GB: ${MEMORY_GB:-2}
    volumes: ["third:/var/lib/relay"]

volumes:
  first:
  second:
  third:
