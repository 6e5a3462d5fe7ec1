#!/usr/bin/env bash
# The figures in docs/failover.md, once each, side by side on 30 cores. Give `faults` or `copying`.
set -u
drills="python -m experiments.twins --threads 1"
single="$drills --no-standby"
cell() { taskset -c "$1" bash -c "$3" 2>&1 | sed -E "s/^/$2: /; s/  +/ /g"; }

if [ "$1" = faults ]; then
    cell 0-7 contexts "$single kill:2 pause:0 cut:1 --workload contexts --limit-s 3.5" &
    cell 8-19 twins "$drills kill:2 pause:0 cut:1 --spares 0" &
    cell 20-29 spares "$single kill:2 pause:0 cut:1 restart:drain" &
else
    cell 0-9 copying "python -m experiments.copying steady" &
    cell 10-19 copying "python -m experiments.copying contexts --max-tokens 30" &
    cell 20-29 copying "python -m experiments.copying steady --layouts twins spares" &
fi
wait
