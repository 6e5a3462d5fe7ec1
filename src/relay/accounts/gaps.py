"""What the roster says of usage: how far each usage log had got, and who left without a last word. No I/O.

Each gateway and front makes a *statement* as it starts, once a day, and as it stops in good order. A
gateway's adds the versions of its usage logs. So every gateway knows what a whole total must have, even if it
holds none of that, and a machine that is lost leaves a doubt only about the days since its last statement.

What must always hold: only a machine's own word accounts for it. Its silence, however long, never does.
"""

from collections.abc import Mapping

from relay.accounts.holders import owner_of
from relay.accounts.totals import Gap, day_of
from relay.cluster.roster import Roster, Statement, Written, next_stamp

SILENT = "it does not answer, so what no other gateway has a copy of is missing until it is back"
GIVEN_UP = "it left the cluster without handing over its latest usage"
RESTORED = "it came back on an old copy of its disk, without having handed over its latest usage"
DROPPED = "its front ended while it held counts that no gateway had saved"
LACKING = "some that it had saved is on no gateway that answers"


def statement_by(
    name: str, roster: Roster, now_s: float, versions: Mapping[str, int], *, has_stopped: bool = False
) -> Roster:
    """What to add to the roster. `versions` are those of the usage logs that it has."""
    last, written = roster.statements.get(name, Statement()), {}
    others = roster.current_gateways.keys() - {name}  # They speak for their own usage logs.
    for usage_log, version in versions.items():
        known = roster.usage_logs.get(usage_log, Written(0, last.since * (owner_of(usage_log) == name), ""))
        if version > known.version and owner_of(usage_log) not in others:
            written[usage_log] = Written(version, known.since, max(known.until, day_of(now_s)))
    stated = Statement(
        next_stamp(last.stamp, now_s), _earliest_open_day(now_s), has_stopped, _life(name, roster)
    )
    return Roster(statements={name: stated}, usage_logs=written)


def note_of_an_old_disk(name: str, on_disk: Statement, roster: Roster, now_s: float) -> Roster:
    """What to add if a gateway has made a later statement than its disk knew of, and did not then stop."""
    last = roster.statements.get(name, on_disk)
    if last.stamp <= on_disk.stamp or last.has_stopped:
        return Roster()
    since, until = sorted((last.since, day_of(now_s)))
    return Roster(restored=frozenset({(name, since, until)}))


def is_statement_due(name: str, roster: Roster, now_s: float, *, has_stopped: bool = False) -> bool:
    last = roster.statements.get(name, Statement())
    due = Statement(last.stamp, _earliest_open_day(now_s), has_stopped, _life(name, roster))
    return last != due and name not in roster.removed


def has_stopped(name: str, roster: Roster) -> bool:
    """Whether it has said so, and has not started since.

    A front speaks before it serves, and keeps nothing on disk. So one that has never spoken holds nothing.
    """
    last = roster.statements.get(name, Statement(has_stopped=name in roster.fronts))
    return last.has_stopped and last.life == _life(name, roster)


def given_up(roster: Roster) -> list[Gap]:
    """For the machines that dropped counts, or were removed, replaced or restored with no last word."""
    succeeded = (roster.successors.keys() & roster.statements.keys()) - roster.current_gateways.keys()
    left_on = {name: day_of(roster.successors[name].stamp / 1000) for name in succeeded - roster.removed}
    gaps = [Gap(name, RESTORED, since=since, until=until) for name, since, until in sorted(roster.restored)]
    gaps += [Gap(name, DROPPED, since=since, until=until) for name, since, until in sorted(roster.dropped)]
    for name, day in sorted((left_on | roster.removed_on).items()):
        if not has_stopped(name, roster):
            since = roster.statements.get(name, Statement()).since
            gaps.append(Gap(name, GIVEN_UP, since=min(since, day), until=max(since, day)))  # By two clocks.
    return gaps


def lacking(roster: Roster, versions: Mapping[str, int]) -> list[Gap]:
    """For the usage logs that had got further than these versions. One for each owner."""
    short: dict[str, list[Written]] = {}
    for usage_log, known in sorted(roster.usage_logs.items()):
        if versions.get(usage_log, 0) < known.version:
            short.setdefault(owner_of(usage_log), []).append(known)
    return [
        Gap(owner, LACKING, since=min(each.since for each in logs), until=max(each.until for each in logs))
        for owner, logs in short.items()
    ]


def _earliest_open_day(now_s: float) -> str:
    """A request counts under the day on which it began, and may run past midnight."""
    return day_of(now_s, -1)


def _life(name: str, roster: Roster) -> int:
    return roster.gateways[name].stamp if name in roster.gateways else 0
