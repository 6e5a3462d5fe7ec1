#!/usr/bin/env bash
# The figures in journal/twins.md, once each, side by side on 32 cores.
set -u
drills="python -m experiments.twins kill:2 pause:0 cut:1"
copying="python -m experiments.copying"
cell() { taskset -c "$1" bash -c "$3" 2>&1 | sed -uE "s/^/$2: /; s/  +/ /g"; }

cell 0-5 contexts "$drills --threads 1 --no-standby --workload contexts --limit-s 3.5" &
cell 6-13 spares "$drills restart:drain --threads 1 --no-standby" &
cell 14-23 twins "$drills --threads 1 --spares 0; $copying steady --layouts twins" &
cell 24-31 copying "$copying steady; $copying contexts --streams 24 --max-tokens 30" &
wait
