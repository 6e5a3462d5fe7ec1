"""What a random run can do to a cluster. Each fault says what it did, and undoes itself in time."""

import math
from collections.abc import Callable
from functools import partial
from random import Random

from msgspec.structs import replace

from relay.backend.interface import Floats, Layers, Rows, Sampling
from relay.cluster.plan import Member
from relay.control.keys import drain_key
from relay.ring.messages import Job
from relay.testbed.emulator.network import Impairment
from tools.simulator.client import Stream
from tools.simulator.etcd import ETCD
from tools.simulator.network import MOVE_S, Direction
from tools.simulator.nodes import Front, Gateway, cell_of
from tools.simulator.simulation import Simulation
from tools.simulator.virtual_time import Action

# From a blip that must replace nothing, to an absence that outlasts a lease.
MIN_S, MAX_S = 0.05, 12.0
HANG_S = 1e6


def _victim(sim: Simulation) -> str:
    """Usually a stage, since that hurts most."""
    assigned = [spec.worker.name for plan in sim.plans.values() for spec in plan.stages]
    kinds = [assigned, assigned, list(sim.workers), list(sim.gateways)]
    if sim.fronts:
        kinds += [list(sim.gateways), list(sim.fronts)]
    return sim.rng.choice(sim.rng.choice(kinds) or list(sim.workers))


def _later(sim: Simulation, undo: Action) -> str:
    duration_s = MIN_S * (MAX_S / MIN_S) ** sim.rng.random() ** 0.7
    sim.clock.after(duration_s, undo)
    return f"for {duration_s:.2f} s"


def _cut(sim: Simulation, *directions: Direction) -> str:
    sim.network.cut(directions)
    lasting = _later(sim, partial(sim.network.mend, directions))
    arrows = (f"{source or 'all'} > {target or 'all'}" for source, target in directions)
    return f"cut {', '.join(arrows)} {lasting}"


def crash(sim: Simulation) -> str:
    name, power_loss = _victim(sim), sim.rng.random() < 0.5
    sim.crash(name, power_loss=power_loss)
    return f"{'power off' if power_loss else 'kill'} {name} {_later(sim, partial(sim.restart, name))}"


def lose_city(sim: Simulation) -> str:
    site = sim.rng.choice(sim.profile.sites)
    names = [name for name in sim.names if sim.node(name).process.site == site]
    for name in names:
        sim.crash(name, power_loss=True)
    return f"power off {site} {_later(sim, partial(_restart, sim, names))}"


def _restart(sim: Simulation, names: list[str]) -> None:
    for name in names:
        sim.restart(name)


def pause(sim: Simulation) -> str:
    process = sim.node(_victim(sim)).process
    process.pause()
    return f"pause {process.name} {_later(sim, process.resume)}"


def stutter(sim: Simulation) -> str:
    process, period_s = sim.node(_victim(sim)).process, sim.rng.choice([0.1, 0.4, 1])
    periods = sim.rng.randint(1, round(MAX_S / period_s))
    for period in range(periods):
        sim.clock.after(period * period_s, process.pause)
        sim.clock.after((period + 0.75) * period_s, process.resume)
    return f"pause {process.name} for three quarters of {period_s} s, {periods} times"


def impair(sim: Simulation) -> str:
    name, impairments = _victim(sim), sim.network.impairments
    impairments[name] = sim.rng.choice([Impairment(delay_s=0.3), Impairment(loss_share=0.2)])
    return f"give {name} {impairments[name]} {_later(sim, partial(impairments.pop, name, None))}"


def flap(sim: Simulation) -> str:
    here, there = sim.rng.sample(sim.profile.sites, 2)
    link = [*sim.between_cities(here, there), *sim.between_cities(there, here)]
    for start_s in (0, 4, 8):
        sim.clock.after(start_s, partial(sim.network.cut, link))
        sim.clock.after(start_s + 1, partial(sim.network.mend, link))
    return f"cut {here} from {there} for 1 s in every 4"


def cut_two_cities(sim: Simulation) -> str:
    """From each other, one way or both, until healing."""
    here, there = sim.rng.sample(sim.profile.sites, 2)
    is_one_way = sim.rng.random() < 0.5
    sim.network.cut(
        [*sim.between_cities(here, there), *([] if is_one_way else sim.between_cities(there, here))]
    )
    return f"cut {here} from {there}{' one way' * is_one_way}, until healing"


def lengthen_a_route(sim: Simulation) -> str:
    here, there = sim.rng.sample(sim.profile.sites, 2)
    sim.network.slow[frozenset((here, there))] = 6
    return f"make the route from {here} to {there} six times as long, until healing"


def thin_out(sim: Simulation) -> str:
    """One of a city's links, or all of them."""
    here, *others = sim.rng.sample(sim.profile.sites, sim.rng.choice([2, len(sim.profile.sites)]))
    sim.network.thin |= {frozenset((here, there)) for there in others}
    return f"thin the links from {here} to {', '.join(others)}, until healing"


def change_address(sim: Simulation) -> str:
    process = sim.workers[sim.rng.choice(list(sim.workers))].process
    sim.network.moved.add(process)
    for end in sim.network.ends_of(process):
        end.stall(MOVE_S)
    return f"give {process.name} another address"


def cut_cities(sim: Simulation) -> str:
    """One from the rest, or each from every other."""
    site = sim.rng.choice([None, sim.rng.choice(sim.profile.sites)])
    paths = [*sim.between_cities(site, None), *sim.between_cities(None, site)]
    sim.network.cut(paths)
    return f"cut off {site or 'every city'} {_later(sim, partial(sim.network.mend, paths))}"


def stall(sim: Simulation) -> str:
    name, duration_s = sim.rng.choice(list(sim.workers)), sim.rng.uniform(0, 3)
    sim.workers[name].engine.stall(duration_s)
    return f"stall the computing of {name} for {duration_s:.2f} s"


def hang(sim: Simulation) -> str:
    """For longer than any run lasts: only the worker's own watchdog ends it."""
    name = sim.rng.choice(list(sim.workers))
    sim.workers[name].engine.stall(HANG_S)
    return f"hang the computing of {name}"


def glitch(sim: Simulation) -> str:
    name, steps = sim.rng.choice(list(sim.workers)), sim.rng.choice([1, 2, 5])
    if loaded := sim.workers[name].runner.loaded:
        plant_nans(loaded.layers, steps)
    return f"put a NaN in the next {steps} steps of {name}"


def plant_nans(layers: Layers, steps: int) -> None:
    """As failing memory would."""
    run, left = layers.run, iter(range(steps))

    def faulty(rows: Rows, states: Floats) -> Floats:
        outputs = run(rows, states)
        if next(left, None) is not None:
            outputs[len(outputs) // 2, 0] = math.nan
        return outputs

    layers.run = faulty  # type: ignore[method-assign]


def spoil_disk(sim: Simulation, rng: Random) -> str:
    name = rng.choice(list(sim.workers))
    disk, kind = sim.disks[name], rng.choice(["empty", "damage", "slow down", "fill", "roll back"])
    if kind == "empty":
        disk.files.clear()
    elif kind == "damage":
        disk.damage(rng, rng.choice([0.05, 1]), math.inf)
    elif kind == "slow down":
        disk.request_s = rng.choice([0.1, 3, HANG_S])
    elif kind == "fill":
        disk.capacity_bytes = rng.choice([0, 50_000])
    else:
        sim.clock.after(rng.uniform(0, MAX_S), partial(disk.restore, dict(disk.files)))
    return f"{kind} the disk of {name}"


def mismatch(sim: Simulation) -> str:
    """A worker comes back with other weights, and later with the right ones."""
    name = sim.rng.choice(list(sim.workers))
    sim.crash(name)
    sim.start_worker(name, sim.node(name).process.site, mismatched=True)
    return f"give {name} other weights {_later(sim, partial(_reinstall, sim, name))}"


def _reinstall(sim: Simulation, name: str) -> None:
    sim.crash(name)
    sim.restart(name)


def isolate(sim: Simulation) -> str:
    name = _victim(sim)
    return _cut(sim, (name, None), (None, name))


def cut_from_etcd(sim: Simulation) -> str:
    return _cut(sim, (_victim(sim), ETCD))


def cut_link(sim: Simulation) -> str:
    """In one direction, or both."""
    if not (ends := list(sim.network.ends.values())):
        return "no link to cut"
    end = sim.rng.choice(ends)
    a, b = end.process.name, end.other.process.name
    return _cut(sim, *sim.rng.choice([[(a, b)], [(a, b), (b, a)]]))


def deafen(sim: Simulation) -> str:
    """It hears etcd, and no other node."""
    name = _victim(sim)
    return _cut(sim, *((other, name) for other in sim.names))


def reset_links(sim: Simulation) -> str:
    """One end finds out at once and the other perhaps never, so frames are lost in both directions."""
    process = sim.node(_victim(sim)).process
    for end in sim.network.ends_of(process):
        if sim.rng.random() < 0.75:
            sim.rng.choice([end.close, end.other.close, end.abandon])()
    return f"reset links of {process.name}"


def stop_etcd(sim: Simulation) -> str:
    leases_lapse = sim.rng.random() < 0.5
    sim.etcd.stop()
    lasting = _later(sim, partial(sim.etcd.start, leases_lapse=leases_lapse))
    return f"stop etcd {lasting}{', and let its leases lapse' * leases_lapse}"


def drain(sim: Simulation) -> str:
    name = _victim(sim)
    if name in sim.gateways and not sim.fronts:
        sim.gateways[name].end_streams()
        return f"end the streams of {name}"
    sim.drain(name)
    return f"drain {name} {_later(sim, partial(sim.restart, name))}"


def plan_a_move(sim: Simulation, rng: Random) -> str:
    """As `relay drain` does, or a planner that has found a better city for a stage."""
    if not (sim.plans and sim.etcd.up):
        return "no stage to move"
    plan = rng.choice(list(sim.plans.values()))
    moved, home = rng.choice(plan.stages), rng.choice(sim.profile.sites)
    if home == moved.home or rng.random() < 0.3:
        sim.ask_to_drain(moved.worker.name)
        return f"ask {moved.worker.name} to drain"
    specs = tuple(replace(spec, home=home) if spec == moved else spec for spec in plan.stages)
    sim.etcd.overwrite(replace(plan, stages=specs, version=sim.etcd.view.written_version + 1))
    return f"make {home} the home of the stage of {moved.worker.name}"


def cancel(sim: Simulation) -> str:
    number = sim.rng.randrange(len(sim.streams))
    sim.streams[number].cancel()
    return f"cancel stream {number}"


def mute(sim: Simulation) -> str:
    return _cut(sim, (_victim(sim), None))


def lose_packets(sim: Simulation) -> str:
    for name in sim.names:
        sim.network.impairments.setdefault(name, Impairment(loss_share=0.01))
    return "lose 1% of the packets on every link, until healing"


def restart_in_turn(sim: Simulation) -> str:
    """Each is told to drain, and is killed if it is still there when the next one's turn comes."""
    names = sim.rng.sample(list(sim.workers), len(sim.workers))
    turn_s = sim.rng.uniform(1, MAX_S) / len(names)
    for turn, name in enumerate(names):
        sim.clock.after(turn * turn_s, partial(sim.drain, name))
        sim.clock.after((turn + 1) * turn_s, partial(_reinstall, sim, name))
    return f"restart every worker, one each {turn_s:.2f} s"


def lose_cell(sim: Simulation) -> str:
    """All of it, or only its workers or its gateways."""
    cell, power_loss = sim.rng.choice(list(sim.etcds)), sim.rng.random() < 0.5
    nodes = sim.rng.choice([[*sim.workers, *sim.gateways], [*sim.workers], [*sim.gateways]])
    names = [name for name in nodes if cell_of(name) == cell]
    for name in names:
        sim.crash(name, power_loss=power_loss)
    lasting = _later(sim, partial(_restart, sim, names))
    return f"{'power off' if power_loss else 'kill'} {', '.join(names)} {lasting}"


def fill_cell(sim: Simulation) -> str:
    """With requests that no front knows of."""
    flood = flood_through(sim, name := sim.rng.choice(list(sim.gateways)))

    def recede() -> None:
        for stream in flood:
            stream.cancel()

    return f"flood the cell of {name} {_later(sim, recede)}"


def flood_through(sim: Simulation, gateway: str, streams: int = 100) -> list[Stream]:
    def pick() -> Gateway | None:
        return sim.gateways[gateway] if sim.gateways[gateway].process.running else None

    config = sim.checkpoint.config
    prompts = (tuple(sim.rng.choices(range(config.vocabulary), k=100)) for _ in range(streams))
    jobs = (Job("flood", prompt, 100, Sampling(0)) for prompt in prompts)
    return [Stream(job, sim.clock, pick, sim.clock.now_s, retries=False) for job in jobs]


PATH_FAULTS = (cut_two_cities, cut_link, flap)
ROUTE_FAULTS = (lengthen_a_route, thin_out, change_address)
CELL_FAULTS = (lose_cell, fill_cell)
FAULTS: tuple[Callable[[Simulation], str], ...] = (
    *(crash, lose_city, pause, stall, drain, cancel),
    *(hang, glitch, mismatch),
    *(stutter, impair, flap, cut_cities),
    *(isolate, cut_link, deafen, reset_links, cut_from_etcd, stop_etcd),
)
EXTRA_FAULTS = (mute, lose_packets, restart_in_turn)  # Half the runs get one, on top of the others.


def heal(sim: Simulation) -> None:
    """A worker that is still draining is killed, as its operator would in the end."""
    sim.network.heal()
    sim.etcd.start()
    for name in sim.names:
        node = sim.node(name)
        node.process.resume()
        if node.refuses if isinstance(node, Front) else _is_to_drain(sim, node.membership.member):
            sim.crash(name)
        sim.restart(name)


def _is_to_drain(sim: Simulation, member: Member) -> bool:
    """It may have been asked, and have yet to hear."""
    return member.draining or (key := drain_key(member.peer)) in sim.etcd.snapshot(key).entries
