"""Each scenario is a function of a `Run`. It starts a cluster, loads it and harms it, and notes what it saw."""

from scenarios import api, faults, fronts, keys, loads, machines, neighbours, routing, state, trials, upgrades

SCENARIOS = {
    each.__name__.replace("_", "-"): each
    for each in (
        api.api,
        faults.stages,
        faults.stages_300,
        faults.no_spare,
        faults.rings,
        faults.gateways,
        fronts.fronts,
        routing.conversations,
        faults.twins,
        faults.twins_300,
        faults.random,
        faults.hybrid,
        faults.windowed,
        trials.trials,
        machines.cities,
        machines.cities_single,
        machines.preempt,
        machines.restart,
        machines.restart_smollm2,
        machines.disks,
        machines.unequal,
        keys.keys,
        keys.key_files,
        upgrades.from_03,
        upgrades.from_04,
        state.old_etcd,
        neighbours.large_request,
        neighbours.grammars,
        loads.flood,
        loads.flood_kill,
        loads.flood_cold,
        loads.flood_twins,
        loads.speed,
    )
}
