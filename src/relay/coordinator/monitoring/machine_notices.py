"""What `relay status` says of rings that lack machines, and of machines that lack disk or memory."""

from collections.abc import Iterator

from relay.cluster.plan import Member, Plan, View
from relay.control.planner.settings import Settings
from relay.control.planner.sizing import can_hold


def machine_notices(view: View, settings: Settings) -> Iterator[str]:
    plans = [plan for _, plan in sorted(view.plans.items()) if plan.stages]
    for plan in plans:
        if plan.next:
            yield _about_to_change(plan, view)
        elif len(plan.stages) < settings.stages:
            yield _too_short(plan, settings)
    staged = {spec.worker for plan in plans for spec in plan.stages}
    ranges = {spec.layers for plan in plans for spec in plan.stages}
    for name, member in sorted(view.members.items()):
        if member.has_full_disk:
            yield f"The disk of {name} is full, so it stores no pages, and fetches layers into memory."
        is_spare = member.role == "worker" and member.peer not in staged
        if is_spare and ranges and not any(can_hold(member, layers, settings) for layers in ranges):
            yield f"{name} is no spare: it has too little memory for any stage."


def _too_short(plan: Plan, settings: Settings) -> str:
    if plan.may_part:
        return (
            f"Ring {plan.ring} is the rest of a twin: {len(plan.stages)} of its {settings.stages} stages. "
            "It serves since the other was crowded. Neither has partners until a machine joins."
        )
    without = ", ".join(plan.absent)
    return (
        f"Ring {plan.ring} has {len(plan.stages)} of its {settings.stages} stages, without {without}. "
        "It grows back once another machine has been steady: for 10 s, or longer if it keeps dropping out."
    )


def _about_to_change(plan: Plan, view: View) -> str:
    def is_ready(member: Member | None, layers: range) -> bool:
        return member is not None and member.next_layers == (layers.start, layers.stop)

    specs = plan.next_stages
    late = [x.worker.name for x in specs if not is_ready(view.members.get(x.worker.name), x.layers)]
    awaited = (
        f"for the layers of {', '.join(late)}"
        if late
        else "until newcomers have been steady, and no stream could outgrow its KV cache"
    )
    names = ", ".join(spec.worker.name for spec in specs)
    return f"Ring {plan.ring} is to be split among {names}. It waits {awaited}."
