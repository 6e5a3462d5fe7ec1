#!/bin/bash
# Does a worker on ARM give the reference's tokens, as the middle stage of an x86 ring?
#
#   experiments/operators/arm_in_a_ring.sh MODEL ARM_PYTHON
#
# ARM_PYTHON is a script that runs an aarch64 Python, with Relay installed, under `qemu-aarch64 -cpu neoverse-n1`.
# Have it pass `-0 "$0"` to qemu, so that its child processes run through it too. Compiling takes some minutes.
set -eu
model=$1 arm=$2 port=${PORT:-8000} work=$(mktemp -d) pids=()
trap 'kill -INT "${pids[@]}"; wait; tail -n 3 $work/*.log; rm -r $work' EXIT
start() { env --default-signal "${@:2}" --site "$1" --state-dir "$work/$1" > "$work/$1.log" 2>&1 & pids+=($!); }

"$arm" -c 'import platform; from relay.backend.tiles.compiler import NATIVE; print(platform.machine(), NATIVE)'
"$arm" -c 'from relay.worker.warm import warm; warm()'
export RELAY_THREADS=1 RELAY_MEMORY_GB=3 RELAY_ADVERTISE=127.0.0.1 RELAY_NODE_PORT=$((port + 1))
start first relay serve "$model" --port "$port" --sites first,arm,last --suspect-after-s 120 --stall-s 600
until RELAY_TOKEN=$(relay token --state-dir "$work/first" 2> /dev/null); do sleep 1; done
export RELAY_TOKEN
start arm "$arm" -m relay join
start last relay join
until curl --silent --fail --output /dev/null "http://127.0.0.1:$port/health"; do sleep 1; done

for seed in 1 2 3; do
    ask="\"prompt\": \"Here is story $seed, about a lighthouse:\", \"max_tokens\": 32, \"seed\": $seed"
    echo "{\"id\": $seed, $ask}" >> "$work/workload.jsonl"
    curl --silent "http://127.0.0.1:$port/v1/completions" -H 'Content-Type: application/json' \
        -d "{$ask, \"ignore_eos\": true, \"return_token_ids\": true}" | grep -o '"token_ids":[^]]*' >> "$work/served"
done
relay status --url "127.0.0.1:$port"
relay reference "$work/workload.jsonl" --model "$model" --out "$work/reference"
grep -o '"token_ids":[^]]*' "$work/reference" | cmp - "$work/served"
echo "All $(wc -l < "$work/served") outputs are the reference's."
