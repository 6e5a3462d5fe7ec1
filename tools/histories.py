"""Draws histories of three gateways and some workers, and checks that nothing confirmed is lost or undone.

    python -m tools.histories [FIRST_SEED] [COUNT]

The roster, the reading of a keys file and the rule for catching up are Relay's own. Disks and calls are not.
"""

import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from relay.control.joining.catching_up import LISTEN_ROUNDS, PATIENCE_ROUNDS, CatchUp, Standing
from relay.control.joining.keyring import BYTE_ORDER_MARK, Keyring, parse, short_digest
from relay.control.joining.keys_file import NS_PER_MS, Edit, KeysFile, Kind
from relay.control.joining.roster import Gateway, Roster, rumour_of

GATEWAYS, WORKERS = ("g-a", "g-b", "g-c"), ("w-a", "w-b", "w-c")
STEPS = 70
UPGRADED_AT = NS_PER_MS  # Histories begin then, some with a folder of Relay 0.3.


class BrokenPromiseError(AssertionError):
    pass


@dataclass(frozen=True)
class Rules:
    """What is being checked. A test plants bugs here."""

    catch_up: type[CatchUp] = CatchUp
    edit: Callable[[KeysFile, str, int, Kind], Edit] = KeysFile.edit
    merge: Callable[[Roster, Roster], Roster] = Roster.merge
    are_workers_witnesses: bool = True


class Change(NamedTuple):
    kind: Literal["added", "deleted", "revoked", "removed"]
    subject: str

    def is_in(self, roster: Roster) -> bool:
        if self.kind in ("revoked", "removed"):
            return self.subject in (roster.revoked if self.kind == "revoked" else roster.removed)
        is_deleted = roster.api_keys.record(self.subject).is_deleted
        is_in_use = self.subject in roster.api_keys.shared
        return is_deleted and not is_in_use if self.kind == "deleted" else is_deleted or is_in_use


@dataclass(frozen=True)
class Disk:
    roster: Roster = field(default_factory=Roster)
    taken: KeysFile = field(default_factory=KeysFile)
    text: str = ""  # Of the keys file.
    written: int = 0


@dataclass
class Machine:
    name: str
    disk: Disk
    copies: list[Disk] = field(default_factory=list)
    buffer: str = ""  # Of an editor that is open on the keys file.
    is_up: bool = False
    is_full: bool = False
    side: int = 0  # Of a partition.
    roster: Roster = field(default_factory=Roster)  # In memory, as are the next two.
    taken: KeysFile = field(default_factory=KeysFile)
    catching_up: CatchUp | None = None  # A worker has none.
    # The rest is for the checks alone.
    started: int = 0
    horizon: int = 0  # The earliest start of any gateway whose word it has.
    has_held: dict[Change, int] = field(default_factory=dict)  # Since when, on its disk.

    @property
    def is_gateway(self) -> bool:
        return self.name in GATEWAYS

    @property
    def rule(self) -> CatchUp:
        assert self.catching_up
        return self.catching_up

    @property
    def is_level(self) -> bool:
        return self.is_up and self.is_gateway and self.rule.problem(self.roster) is None


class History:
    def __init__(self, seed: int, rules: Rules) -> None:
        self._draws, self._rules = random.Random(seed), rules
        self.story: list[str] = []
        self._now, self._rounds, self._last_cut = UPGRADED_AT, 0, 0
        self._confirmed: dict[Change, int] = {}
        self._written: set[str] = set()  # Keys, as the operator meant them.
        self._unwanted: set[str] = set()
        self._tokens: dict[str, Roster] = {}  # The gateways that each names.
        first = Machine(GATEWAYS[0], Disk(Roster(machines={GATEWAYS[0]: ""})))
        self._machines = {first.name: first}
        self._backups: list[tuple[str, int]] = []  # Of the keys file, from before the upgrade.
        if self._draws.random() < 0.3:
            self._inherit(first)
        self._start(first, is_new=True)

    def _inherit(self, first: Machine) -> None:
        """Under Relay 0.3 one key replaced another, which left no record of the deletion."""
        keys = Keyring(UPGRADED_AT // NS_PER_MS, "key-kept-end tenant\nkey-later-end tenant\n")
        taken, roster = KeysFile.of_last_version(keys, Kind.STATE), Roster(api_keys=keys)
        first.disk = Disk(first.disk.roster.merge(roster), taken, keys.old_text, UPGRADED_AT)
        self._backups.append((keys.old_text.replace("later", "leaked"), 1))
        self._written.update(keys.shared)

    def run(self) -> None:
        """Raises BrokenPromiseError."""
        events = {
            self._pass_time: 8,
            self._join: 5,
            self._add_key: 3,
            self._delete_key: 3,
            self._open_editor: 3,
            self._save_editor: 3,
            self._make_token: 1,
            self._revoke: 2,
            self._remove: 0.5,
            self._kill: 2,
            self._restart: 5,
            self._cut_power: 0.5,
            self._copy_disk: 3,
            self._spoil_disk: 3,
            self._spoil_file: 3,
            self._fill_disk: 1,
            self._cut_off: 1,
        }
        for event in self._draws.choices(list(events), list(events.values()), k=STEPS):
            machine = self._draws.choice(list(self._machines.values()))
            self._now += 1
            self.story.append(f"{self._now}: {event.__name__.strip('_')} {machine.name}")
            event(machine)
            self._check()
        self._check_the_end()

    # What the agents do.

    def _start(self, machine: Machine, *, is_new: bool = False) -> None:
        machine.is_up, machine.roster, machine.taken = True, machine.disk.roster, machine.disk.taken
        machine.started = machine.horizon = self._now
        if machine.is_gateway:
            is_alone = not machine.roster.current_gateways.keys() - {machine.name}
            needs_company = is_alone and not is_new
            machine.catching_up = self._rules.catch_up(
                machine.name, is_new=is_new, needs_company=needs_company
            )
            own = {machine.name: Gateway(self._now + 1, machine.name, "")}
            self._learn(machine, Roster(gateways=own, api_keys=machine.taken.known))
            self._look_at_file(machine)

    def _learn(self, machine: Machine, roster: Roster) -> None:
        machine.roster = self._rules.merge(machine.roster, roster)
        if not machine.is_full and machine.disk.roster != machine.roster:
            machine.disk = replace(machine.disk, roster=machine.roster)

    def _look_at_file(self, gateway: Machine) -> None:
        disk, keys = gateway.disk, gateway.roster.api_keys
        if gateway.is_full or (disk.text == gateway.taken.text != "" and keys is gateway.taken.known):
            return
        edit = self._rules.edit(gateway.taken, disk.text, disk.written, Kind.STATE)
        self._learn(gateway, Roster(api_keys=edit.change))
        gateway.taken, keys = edit.taken, gateway.roster.api_keys
        if not (edit.flaw and edit.flaw.may_be_finished):
            if (text := edit.taken.rewritten(keys)) != disk.text:
                gateway.disk = replace(gateway.disk, text=text, written=self._now)
            gateway.taken = edit.taken.holding(text, gateway.disk.written, keys)
        gateway.disk = replace(gateway.disk, taken=gateway.taken)

    def _reached(self, caller: Machine, roster: Roster) -> list[Machine]:
        others = (self._machines[name] for name in roster.current_gateways if name != caller.name)
        return [each for each in others if each.is_up and each.side == caller.side]

    def _exchange(self, caller: Machine, other: Machine) -> Standing:
        for teller, hearer in (caller, other), (other, caller):
            standing = teller.rule.standing(teller.roster)
            self._learn(hearer, teller.roster)
            hearer.rule.on_gateway(standing, hearer.roster)
            hearer.horizon = min(hearer.horizon, teller.horizon)
        return standing

    def _hear_say(self, gateway: Machine, roster: Roster) -> None:
        before = gateway.roster
        self._learn(gateway, roster)
        gateway.rule.on_hearsay(before, gateway.roster)
        gateway.rule.on_company()

    def _testify(self, worker: Machine) -> None:
        """A worker that has lost its copy still has its token, which names the first gateway."""
        names = list(worker.roster.current_gateways) or [GATEWAYS[0]]
        gateway = self._machines[names[self._rounds % len(names)]]
        if gateway.is_up and gateway.side == worker.side and worker.name not in gateway.roster.removed:
            known = worker.roster if self._rules.are_workers_witnesses else Roster()
            self._hear_say(gateway, known.merge(Roster(machines={worker.name: ""})))
            gateway.rule.on_worker(worker.name)
            if worker.name not in gateway.roster.removed:
                self._learn(worker, gateway.roster)

    def _round(self) -> None:
        self._now, self._rounds = self._now + 1, self._rounds + 1
        running = [each for each in self._machines.values() if each.is_up]
        for machine in self._draws.sample(running, len(running)):
            if machine.is_gateway:
                self._learn(machine, Roster())
                self._look_at_file(machine)
                machine.rule.on_round(machine.roster)
                for other in self._reached(machine, machine.roster):
                    self._exchange(machine, other)
            else:
                self._testify(machine)
        self._check()

    def _may_admit(self, gateway: Machine, token: Roster) -> bool:
        self._hear_say(gateway, token)
        fresh = [self._exchange(gateway, other) for other in self._reached(gateway, gateway.roster)]
        return gateway.rule.may_admit(gateway.roster, fresh)

    def _record(self, gateway: Machine, change: Change, roster: Roster) -> None:
        """As `relay remove` and `relay token --revoke` do."""
        known, told = gateway.disk.roster.merge(roster), list[Machine]()
        for _ in GATEWAYS:
            told = [gateway] * gateway.is_up + self._reached(gateway, known)
            for each in told:
                self._learn(each, roster)
                known = known.merge(each.roster)
        has_listened = any(each.rule.standing(each.roster).has_listened for each in told)
        if has_listened and 2 * sum(not each.is_full for each in told) > len(known.current_gateways):
            self._confirm(change)

    def _confirm(self, change: Change) -> None:
        self._confirmed.setdefault(change, self._now)
        self.story.append(f"   confirmed: {change.kind} {change.subject}")

    # What the operator does.

    def _join(self, gateway: Machine) -> None:
        names = [name for name in GATEWAYS + WORKERS if name not in self._machines]
        if names and gateway.is_level and not gateway.is_full and self._may_admit(gateway, Roster()):
            name = self._draws.choice(names)
            self._learn(gateway, Roster(machines={name: ""}))
            disk = Disk(gateway.roster, KeysFile(known=gateway.roster.api_keys))
            joiner = self._machines[name] = Machine(name, disk, side=gateway.side)
            self._start(joiner, is_new=True)
            self.story.append(f"   {name} has joined")
            if joiner.is_gateway:
                self._exchange(joiner, gateway)

    def _edit(self, gateway: Machine, text: str, change: Change) -> None:
        """It is confirmed once it has taken effect. One made while the gateway is off may never be."""
        mark = BYTE_ORDER_MARK * (self._draws.random() < 0.1)
        text = mark + text.removeprefix(BYTE_ORDER_MARK)
        gateway.disk, gateway.buffer = replace(gateway.disk, text=text, written=self._now), ""
        if gateway.is_up:
            self._look_at_file(gateway)
            if not change.is_in(gateway.disk.roster):
                raise BrokenPromiseError(f"{gateway.name} did not take the edit: {change}")
            self._confirm(change)

    def _can_edit(self, machine: Machine) -> bool:
        """An operator who saves a damaged file, or one that Relay has not yet mended, means what it says."""
        disk = machine.disk
        is_sound = disk.text == (machine.taken if machine.is_up else disk.taken).text
        is_sound &= not disk.text or disk.text.endswith("\n")
        return machine.is_gateway and not machine.is_full and is_sound

    def _add_key(self, gateway: Machine) -> None:
        if self._can_edit(gateway):
            self._written.add(key := f"key-{self._now}-end")
            self._edit(gateway, f"{gateway.disk.text}{key} tenant\n", Change("added", key))

    def _delete_key(self, gateway: Machine) -> None:
        if self._can_edit(gateway) and (keys := list(parse(gateway.disk.text))):
            self._unwanted.add(key := self._draws.choice(keys))
            lines = gateway.disk.text.removeprefix(BYTE_ORDER_MARK).splitlines(keepends=True)
            text = "".join(line for line in lines if key not in parse(line))
            self._edit(gateway, text or "# None.\n", Change("deleted", key))

    def _open_editor(self, gateway: Machine) -> None:
        if self._can_edit(gateway) and not gateway.buffer:
            gateway.buffer = gateway.disk.text

    def _save_editor(self, gateway: Machine) -> None:
        """It adds a line, and knows nothing of what Relay has written since it was opened."""
        if self._can_edit(gateway) and gateway.buffer:
            self._written.add(key := f"key-{self._now}-end")
            self._edit(gateway, f"{gateway.buffer}{key} tenant\n", Change("added", key))

    def _make_token(self, gateway: Machine) -> None:
        if gateway.is_gateway:
            names = gateway.disk.roster.current_gateways
            self._tokens[f"token-{self._now}"] = rumour_of({name: name for name in names})

    def _revoke(self, gateway: Machine) -> None:
        if gateway.is_gateway:
            if not self._tokens:
                self._make_token(gateway)
            token = self._draws.choice(list(self._tokens))
            roster = self._tokens[token].merge(Roster(revoked=frozenset({token})))
            self._record(gateway, Change("revoked", token), roster)

    def _remove(self, gateway: Machine) -> None:
        if gateway.is_gateway and (
            names := [name for name in WORKERS if name in gateway.disk.roster.machines]
        ):
            name = self._draws.choice(names)
            self._record(gateway, Change("removed", name), Roster(removed=frozenset({name})))

    # What goes wrong.

    def _pass_time(self, _: Machine) -> None:
        for _round in range(self._draws.choice([1, 1, 2, LISTEN_ROUNDS, PATIENCE_ROUNDS])):
            self._round()

    def _kill(self, machine: Machine) -> None:
        machine.is_up = False

    def _restart(self, machine: Machine) -> None:
        if not machine.is_up:
            machine.is_full = False  # An agent does not start on a full disk.
            self._start(machine)

    def _cut_power(self, _: Machine) -> None:
        """To every gateway, and most come back on old disks."""
        for machine in self._machines.values():
            if machine.is_gateway:
                self._kill(machine)
                if self._draws.random() < 0.7:
                    self._spoil_disk(machine)

    def _copy_disk(self, machine: Machine) -> None:
        machine.copies.append(machine.disk)

    def _spoil_disk(self, machine: Machine) -> None:
        """It comes back old, or with nothing but the machine's identity, or with the roster alone lost."""
        self._kill(machine)
        choices = [*machine.copies, *machine.copies, Disk(), replace(machine.disk, roster=Roster())]
        machine.disk, machine.buffer = self._draws.choice(choices), ""
        self._note_holders()
        if self._draws.random() < 0.7:
            self._restart(machine)

    def _spoil_file(self, gateway: Machine) -> None:
        """No cut is at the very end of a line, since that is exactly how deleting the rest looks."""
        disk = gateway.disk
        if disk.written < disk.taken.written_ns and short_digest(disk.text) not in disk.taken.versions:
            return  # Only its time shows that it is a backup, and any harm would give it the present one.
        cut = disk.text[: self._draws.randrange(len(disk.text) + 1)].rstrip("\n")
        texts = ["", cut, cut + "\0" * 9, disk.text + "\0" * 9]
        texts += [disk.text + "key-"] * disk.text.endswith("\n")
        choices = [(text, self._now) for text in texts]
        choices += [
            (copy.text, copy.written)
            for copy in gateway.copies
            if copy.written < disk.taken.written_ns and copy.taken.text == copy.text
        ]
        if disk.taken.known.old_stamp:  # Without that, nothing says that Relay 0.3 deleted any key.
            choices += self._backups
        text, written = self._draws.choice(choices)
        if gateway.is_gateway and disk.taken.versions:
            gateway.disk = replace(disk, text=text, written=written)
            if written < self._now:  # Whoever puts a backup there has closed their editor.
                gateway.buffer = ""

    def _fill_disk(self, machine: Machine) -> None:
        machine.is_full = not machine.is_full

    def _cut_off(self, machine: Machine) -> None:
        """Or mend every cut."""
        self._last_cut = self._now
        if self._draws.random() < 0.5:
            machine.side = 1 - machine.side
        else:
            for each in self._machines.values():
                each.side = 0

    # What must hold.

    def _note_holders(self) -> None:
        for machine in self._machines.values():
            held = (change for change in self._confirmed if change.is_in(machine.disk.roster))
            machine.has_held = {change: machine.has_held.get(change, self._now) for change in held}

    def _check(self) -> None:
        self._note_holders()
        for gateway in (each for each in self._machines.values() if each.is_gateway and each.is_up):
            keys = gateway.roster.api_keys
            if strays := keys.shared.keys() - self._written:
                raise BrokenPromiseError(f"{gateway.name} takes {strays}, which nobody made")
            if lost := [key for key in self._written - self._unwanted if keys.record(key).is_deleted]:
                raise BrokenPromiseError(f"{gateway.name} has deleted {lost}, which nobody asked for")
            if gateway.is_level:
                self._check_answers(gateway)

    def _check_answers(self, gateway: Machine) -> None:
        """It may lack a change only if it, or one that vouched for it, started before a witness had it."""
        for change in (each for each in self._confirmed if not each.is_in(gateway.roster)):
            for witness in self._machines.values():
                if witness.has_held.get(change, self._now) < gateway.horizon and self._is_heard(
                    witness, gateway
                ):
                    raise BrokenPromiseError(
                        f"{gateway.name} answers without {change}, which {witness.name} has"
                    )

    def _is_heard(self, witness: Machine, gateway: Machine) -> bool:
        """A gateway must be waited for if it is known of. Any machine must be if it is up, and calling."""
        if witness.name in gateway.roster.current_gateways:
            return True
        is_whole = self._last_cut < gateway.horizon and not any(each.side for each in self._machines.values())
        is_calling = witness.is_up and witness.started < gateway.horizon and is_whole
        is_steady = gateway.horizon == gateway.started and gateway.name in witness.disk.roster.gateways
        is_let_in = not any(witness.name in each.roster.removed for each in self._machines.values())
        return is_calling and is_steady and is_let_in

    def _check_the_end(self) -> None:
        self._last_cut = self._now = self._now + 1
        for machine in self._machines.values():
            machine.side, machine.is_full = 0, False
            self._restart(machine)
        gateways = [each for each in self._machines.values() if each.is_gateway]
        removed = {name for each in self._machines.values() for name in each.roster.removed}
        witnesses = [each for each in self._machines.values() if each.name not in removed]
        kept = [change for change in self._confirmed if any(change.is_in(w.roster) for w in witnesses)]
        for gateway in gateways[1:]:  # Each is started with a token, which names the first.
            self._exchange(gateway, gateways[0])
        self._hear_say(gateways[0], Roster())  # Some machine joins.
        for _ in range(PATIENCE_ROUNDS):
            self._round()
        for gateway in gateways:
            if not self._may_admit(gateway, Roster()):
                raise BrokenPromiseError(f"{gateway.name} never catches up")
            if lost := [change for change in kept if not change.is_in(gateway.roster)]:
                raise BrokenPromiseError(f"{gateway.name} has lost {lost}")
            is_left_alone = gateway.disk.text and not gateway.disk.text.endswith("\n")
            if not is_left_alone and parse(gateway.disk.text) != gateways[0].roster.api_keys.shared:
                raise BrokenPromiseError(f"{gateway.name}'s file does not hold the cluster's keys")


def failure_of(seed: int, rules: Rules | None = None) -> str | None:
    history = History(seed, rules or Rules())
    try:
        history.run()
    except BrokenPromiseError as error:
        return "\n".join([*history.story, str(error), f"Replay it with: python -m tools.histories {seed} 1"])
    return None


if __name__ == "__main__":
    first, count = map(int, [*sys.argv[1:], *["0", "10000"][len(sys.argv) - 1 :]])
    failures = [failure for seed in range(first, first + count) if (failure := failure_of(seed))]
    print(*failures[:1], f"{len(failures)} of {count} histories broke a promise", sep="\n")
    sys.exit(bool(failures))
