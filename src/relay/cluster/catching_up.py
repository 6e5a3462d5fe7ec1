"""The one rule for whether a gateway is level with its cluster, and so may answer and vote. No I/O.

Any disk may be an old copy, so nothing here is ever saved. A gateway is level once, since it started,

- it has had the word of every gateway on its roster, from that gateway or from one that had it; and
- it has listened for the machines that call it, which its disk may not even name.

A machine's word is its whole roster and all its keys, merged into ours. So a gateway that learns of
another, from a worker or a token, is behind again until it has had that one's word too.
"""

from msgspec import Struct

from relay.cluster.roster import Roster

LISTEN_ROUNDS = 4  # Of gossip. In a small cluster, every machine that is up calls twice in this time.
PATIENCE_ROUNDS = 11  # For a worker on the roster. It may be gone for good, which must need no operator.
LONG_PATIENCE_ROUNDS = 80  # For one that polls, and so is up. In a large cluster it waits its turn to speak.

LISTENING = "this gateway has just started, and is listening for what it may have missed"
UNACCOMPANIED = (
    "no other machine has called this gateway since it started, so its disk may be an old copy; "
    "start another machine, or join one"
)


class Standing(Struct, frozen=True):
    """How far a gateway has caught up, as it tells the others."""

    name: str = ""  # Empty if the sender is an operator's command.
    heard: frozenset[str] = frozenset()  # The machines whose word it has.
    has_listened: bool = False
    is_sure: bool = False  # It is level, and has had each gateway's word from that gateway itself.


class CatchUp:
    def __init__(self, name: str, *, is_new: bool, needs_company: bool) -> None:
        """`is_new` if it has only now been admitted, and so has no past to forget.

        `needs_company` if silence proves nothing, so that it must listen until some machine calls.
        """
        self._name, self._needs_company = name, needs_company
        self._heard, self._met = {name}, {name}  # At any remove, and at first hand.
        self._polling: set[str] = set()
        self._rounds = 0
        self._has_listened = self._was_sure = self._awaits_nobody = is_new

    def on_round(self, roster: Roster) -> None:
        self._rounds += 1
        self._awaits_nobody = self._awaits_nobody or not roster.machines.keys() - roster.removed - {
            self._name
        }
        if not self._has_listened and not self._needs_company:
            self._has_listened = self._rounds >= self._rounds_to_listen(roster)

    def _rounds_to_listen(self, roster: Roster) -> int:
        if self._polling - roster.removed - self._heard:
            return LONG_PATIENCE_ROUNDS
        return PATIENCE_ROUNDS if roster.machines.keys() - roster.removed - self._heard else LISTEN_ROUNDS

    def on_poll(self, worker: str) -> None:
        self._polling.add(worker)

    def on_gateway(self, theirs: Standing, roster: Roster) -> None:
        """`roster` is ours, with theirs merged into it."""
        if theirs.name not in ("", self._name, *roster.removed):
            self._met.add(theirs.name)
            self._heard |= {theirs.name, *theirs.heard}
            self._has_listened |= theirs.has_listened
            self._was_sure |= self._met >= roster.current_gateways.keys()
            self.on_company()

    def on_worker(self, name: str) -> None:
        """What it knows has been merged."""
        self._heard.add(name)
        self.on_company()

    def on_more_to_come(self) -> None:
        """A worker has told us something new, and has more than fits in one call. Our patience restarts."""
        self._rounds = min(self._rounds, LISTEN_ROUNDS)

    def on_company(self) -> None:
        self._needs_company = False

    def on_hearsay(self, before: Roster, after: Roster) -> None:
        """A worker or a token has told us more. If that is of a gateway, we were wrong to be sure."""
        self._was_sure &= after.current_gateways.keys() <= before.current_gateways.keys()

    def problem(self, roster: Roster) -> str | None:
        """Why this gateway may not answer or vote. None if it is level."""
        if unheard := sorted(roster.current_gateways.keys() - self._heard):
            return (
                f"too few gateways are up to know what this one has missed. Start {' and '.join(unheard)}; "
                "or, for one that is gone for good, run `relay remove NODE` here"
            )
        if not self._has_listened:
            return UNACCOMPANIED if self._needs_company else LISTENING
        return None

    def awaited_workers(self, roster: Roster) -> list[str]:
        """A gateway admits no newcomer on the word of its own disk alone, if one of these could add to it."""
        if self._awaits_nobody or len(self._heard) > 1:
            return []
        return sorted(roster.machines.keys() - roster.removed - roster.gateways.keys())

    def standing(self, roster: Roster) -> Standing:
        heard = self._heard & roster.gateways.keys() if self._has_listened else self._heard
        has_met_all = self._was_sure or self._met >= roster.current_gateways.keys()
        is_sure = has_met_all and self.problem(roster) is None
        return Standing(self._name, frozenset(heard), self._has_listened, is_sure)

    def may_admit(self, roster: Roster, fresh: list[Standing]) -> bool:
        """Whether we know of every removal and revocation that is confirmed by now, which took a majority.

        An admission cannot be taken back, so being level is not enough. It takes a `fresh` word from every
        other gateway, or from a majority that are sure.
        """
        gateways = roster.current_gateways.keys()
        words = {each.name: each for each in (*fresh, self.standing(roster)) if each.name in gateways}
        sure = sum(each.is_sure for each in words.values())
        return self.problem(roster) is None and (len(words) == len(gateways) or 2 * sure > len(gateways))
