"""Why a gateway is not serving, and what to do about it: for the terminal, `relay status` and the 503.

No I/O. The first cause found is the one told, so they are looked for in the order they must be put right.
"""

from collections.abc import Sequence

from relay.cluster.plan import Member, Plan, View
from relay.control.fingerprint import differences
from relay.control.planner.decision import eligible_workers
from relay.control.planner.forming import most_that_fit
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import shortfall
from relay.gateway.interface import Problem

NO_ETCD = Problem(
    "no ring can be mended while most gateways are down or cut off; "
    "start them, or `relay remove` those gone for good"
)


def unwritable(refusal: str) -> Problem:
    summary = "no ring can be mended while etcd takes no writes; check its quota, its alarms and its disks"
    return Problem(summary, f"{summary}. It says: {refusal}")


def outvoted(found: Sequence[str]) -> Problem:
    advice = "install the same version of Relay on every machine"
    summary = "this gateway differs from most of the others"
    return Problem(f"{summary}; {advice}", f"{summary} in its {', '.join(found)}; {advice}")


def diagnose(view: View, settings: Settings) -> Problem:
    """For a gateway that has no working ring."""
    everyone = [member for _, member in sorted(view.members.items()) if member.role == "worker"]
    workers = eligible_workers(view, settings)
    plans = [plan for _, plan in sorted(view.plans.items()) if plan.stages]
    if settings.stages == 1 and not everyone:
        return Problem("waiting for a worker to start, or after --no-worker to join")
    if len(workers) < settings.stages and not (plans and most_that_fit(workers, workers, settings)):
        return _too_few(everyone, workers, settings)
    if plans:
        return _ring_is_down(plans[0], view)
    largest = sorted(workers, key=lambda worker: -worker.memory_bytes)[: settings.stages]
    if by_how_much := shortfall(largest, settings):
        advice = "the model does not fit in its machines' memory; it needs more of them, or larger ones"
        return Problem(advice, by_how_much, is_final=True)
    if missing := _missing_sites(workers, settings):
        return Problem(
            "a ring is about to form", f"waiting a few seconds for {missing}, before a ring forms without"
        )
    return Problem("a ring is about to form")


def _too_few(everyone: Sequence[Member], workers: Sequence[Member], settings: Settings) -> Problem:
    short = settings.stages - len(workers)
    summary = f"waiting for {short} more machine{'s' * (short > 1)}, of {settings.stages}"
    advice = "run `relay join TOKEN` on each"
    notes = [f"{summary}, in {missing}" if (missing := _missing_sites(workers, settings)) else summary]
    if workers:
        notes.append(f"here: {', '.join(worker.peer.name for worker in workers)}")
    for worker in everyone:
        found = settings.protocols.differences(worker.protocols)
        if found := found + differences(settings.fingerprint, [worker.fingerprint]):
            notes.append(f"{worker.peer.name} cannot be used, as it differs in its {', '.join(found)}")
    return Problem(f"{summary}; {advice}", "; ".join([*notes, advice]))


def _missing_sites(workers: Sequence[Member], settings: Settings) -> str:
    present = {worker.peer.site for worker in workers}
    return ", ".join(site for site in settings.sites if site not in present)


def _ring_is_down(plan: Plan, view: View) -> Problem:
    alive = {member.peer for member in view.members.values()}
    if lost := [spec.worker.name for spec in plan.stages if spec.worker not in alive]:
        advice = "if no spare takes over, and the others cannot share its layers, add a machine"
        return Problem(f"a stage is lost; {advice}", f"ring {plan.ring} has lost {', '.join(lost)}; {advice}")
    unheard = [
        f"{_where(member)} does not hear {each.suspect.name} ({each.suspect.address})"
        for member in view.members.values()
        for each in member.suspicions
        if each.generation == plan.generation
    ]
    if unheard:
        advice = "check that every machine is up, and that its port is open to the others for TCP and UDP"
        return Problem(f"a stage cannot be reached; {advice}", f"{'; '.join(unheard)}; {advice}")
    assigned = {spec.worker for spec in plan.stages}
    if loading := [
        each.peer.name for each in view.members.values() if each.peer in assigned and each.loading
    ]:
        what = "fetching and loading their layers"
        return Problem(f"stages are {what}", f"stages are {what}: {', '.join(loading)}")
    return Problem("a ring is starting")


def _where(member: Member) -> str:
    return f"{member.peer.name} ({member.peer.address})" if member.role == "worker" else member.peer.name
