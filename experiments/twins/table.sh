#!/bin/bash
# The table in journal/twins.md. Each part runs two clusters side by side, so it wants 32 cores, and root.
#     experiments/twins/table.sh WORKLOAD [PART...]
set -f
workload=$1
shift

drills() { .venv/bin/python -m experiments.twins --workload "$workload" --threads 2 "$@" 2>&1 | sed "s|^|$label|"; }

for part in ${@:-stages worse slow}; do
    case $part in
    stages)
        drills kill:? pause:? hang:? cut:? mute:? deafen:? &
        drills flap:? outage:? city:? lossy-kill:0 lossy-pause:2 lossy-hang:3
        ;;
    worse) # Every kind of fault at two stages, and every stage under three kinds.
        drills no-etcd-{kill,hang,mute}:[02] no-etcd-{pause,cut,deafen}:[13] &
        label="lossy " drills --profile lossy {kill,hang,mute}:[13] {pause,cut,deafen}:[02]
        ;;
    slow)
        drills stutter-0.1:[02] stutter-0.4:[13] stutter-2:2 delay:? loss:? &
        drills restart:*
        label="no spares " drills --spares 0 city:2
        ;;
    esac
    wait
done
