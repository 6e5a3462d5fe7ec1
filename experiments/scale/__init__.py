"""Does a stream notice that it is one of 10,000? Load, faults and their figures, on a deployed cluster.

    python -m experiments.scale watch --state-dir DIR --out FOLDER     # on each of the cluster's machines
    python -m experiments.scale load URL... --client N --start T --seconds 270 --records FILE
    python -m experiments.scale judge FILE --out FOLDER --lost URL     # both on each client's machine
    python -m experiments.scale report FOLDER --steady 45:75 --fault stage=140 --fault city=205

Whoever runs it brings the machines and the faults, and gathers the folders. See journal/scale-runs.md.
"""
