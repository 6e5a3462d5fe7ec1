#!/bin/bash
# Does a ring form over WireGuard, at an MTU of 1,280, between machines that cannot otherwise reach each other?
#
#   sudo PATH=$PWD/.venv/bin:$PATH experiments/operators/wireguard.sh     # needs wg, wireguard-go and curl
#
# Three network namespaces are each wired to a hub, which forwards nothing but what comes through the tunnel.
set -eu
work=$(mktemp -d) tag=wg$$ pids=()
trap 'kill -INT "${pids[@]}"; wait; for n in 1 2 3 9; do ip netns delete $tag-$n; done; rm -r $work' EXIT
at() { ip netns exec "$tag-$1" "${@:2}"; }
start() { ip netns exec "$tag-$1" env --default-signal "${@:3}" > "$work/$2.log" 2>&1 & pids+=($!); }
wait_for() { for _ in $(seq 600); do "$@" > /dev/null 2>&1 && return; sleep 0.5; done; tail "$work"/*.log; exit 1; }

for n in 9 1 2 3; do
    ip netns add $tag-$n
    at $n sysctl -q net.ipv4.ip_forward=0
    at $n ip link set lo up
    (umask 077; wg genkey > "$work/key$n")
    start $n wg$n wireguard-go --foreground $tag-$n
    wait_for at $n wg set $tag-$n private-key "$work/key$n" listen-port 51820
    at $n ip address add 10.9.0.$n/24 dev $tag-$n
    at $n ip link set $tag-$n mtu 1280 up
done
at 9 sysctl -q net.ipv4.conf.$tag-9.forwarding=1
for n in 1 2 3; do
    at 9 ip link add to$n type veth peer eth0 netns $tag-$n
    at 9 ip address add 192.168.$n.1/24 dev to$n
    at 9 ip link set to$n up
    at $n ip address add 192.168.$n.2/24 dev eth0
    at $n ip link set eth0 up
    at $n ip route add default via 192.168.$n.1
    at 9 wg set $tag-9 peer "$(wg pubkey < "$work/key$n")" allowed-ips 10.9.0.$n/32
    at $n wg set $tag-$n peer "$(wg pubkey < "$work/key9")" allowed-ips 10.9.0.0/24 \
        endpoint 192.168.$n.1:51820 persistent-keepalive 25
done

export RELAY_THREADS=1 RELAY_MEMORY_GB=2
echo "== Without --advertise, the first machine offers an address that nobody can reach, and says what else it has"
start 1 unaided relay serve toy --stages 3 --site a --state-dir "$work/1"
wait_for grep -q "relay join" "$work/unaided.log"
grep -E "This machine is .*, at|--advertise" "$work/unaided.log"
at 2 curl --silent --max-time 2 --insecure https://192.168.1.2:7401 || echo "From the second machine: no answer"
kill -INT "${pids[-1]}"; wait "${pids[-1]}"; unset 'pids[-1]'

echo "== With it"
start 1 first relay serve toy --stages 3 --site a --state-dir "$work/1" --advertise 10.9.0.1
wait_for grep -q "relay join" "$work/first.log"
token=$(relay token --state-dir "$work/1")
for n in 2 3; do start $n joiner$n relay join "$token" --site site$n --state-dir "$work/$n"; done
wait_for at 1 curl --fail http://127.0.0.1:8000/health
ask='"prompt": "def parse(path):", "max_tokens": 200, "seed": 7'
at 1 curl --silent http://127.0.0.1:8000/v1/completions -H 'Content-Type: application/json' \
    -d "{$ask, \"ignore_eos\": true, \"return_token_ids\": true}" | grep -o '"token_ids":[^]]*' > "$work/served"
echo "{\"id\": 1, $ask}" > "$work/workload.jsonl"
relay reference "$work/workload.jsonl" --out "$work/reference"
grep -o '"token_ids":[^]]*' "$work/reference" | cmp - "$work/served"
echo "The 200 tokens are the reference's."
at 1 relay status
