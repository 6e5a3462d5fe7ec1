"""Draws histories of up to seven gateways and some workers, and checks that nothing confirmed is undone.

    python -m tools.histories [FIRST_SEED] [COUNT] [PASTS]

The roster, the keys with their commands and migration, what gateways and workers tell each other, and the
rule for catching up are Relay's own. Disks and calls are not.

Some histories begin with the folders of Relay 0.3 or 0.4. Each of the PASTS is a set of copies of the keys
that 0.4's own code reached or read, and what that code made of them all. In many a deleted key has come back.
"""

import gzip
import math
import random
import sys
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cache, cached_property
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from relay.cluster.catching_up import LISTEN_ROUNDS, PATIENCE_ROUNDS, CatchUp, Standing
from relay.cluster.joining import encryption
from relay.cluster.joining.messages import ROSTER, Encrypted
from relay.cluster.keys import key_commands
from relay.cluster.keys.key_commands import CreateKey, ImportedKey, RevokeKeys
from relay.cluster.keys.keyring import (
    MAX_ROUND_TRIPS,
    SHARDS_A_MESSAGE,
    Keyring,
    Offer,
    Shard,
    digest_of,
    id_of,
)
from relay.cluster.roster import Gateway, Roster, rumour_of
from relay.errors import UserError
from relay.migrations.encrypted import decrypt_copy
from relay.migrations.stored_keys import StoredKeys

GATEWAYS, WORKERS = tuple(f"g-{each}" for each in "abcdefg"), ("w-a", "w-b", "w-c")
STEPS = 70
LARGE_EVERY = 8  # One history in so many has all the gateways. The rest have up to three.
UPGRADED_MS = 1000  # After every text of Relay 0.3 in the pasts.
SECRET = b"the authority's"
PASTS = Path(__file__).with_name("old_keys.json.gz")
CUT_SHORT = 0.15  # The share of conversations that break off before both sides agree.


class BrokenPromiseError(AssertionError):
    pass


class Past(msgspec.Struct, frozen=True):
    copies: list[dict[str, Any]]  # Each is the `api_keys` of a roster.
    last: dict[str, Any]  # All of them, merged.
    live: dict[str, str]  # Tenants by digest.
    deleted: list[str]


@cache
def read_pasts(path: Path = PASTS) -> list[Past]:
    return msgspec.json.decode(gzip.decompress(path.read_bytes()), type=list[Past])


@dataclass(frozen=True)
class Rules:
    """What is being checked. A test plants bugs here."""

    catch_up: type[CatchUp] = CatchUp
    convert: Callable[[StoredKeys], Keyring] = StoredKeys.converted
    merge_keys: Callable[[Keyring, Mapping[str, Shard]], Keyring] = Keyring.merge
    covers: Callable[[Keyring, Offer], bool] = Keyring.covers
    look_up: Callable[[Keyring, str, Mapping[str, str] | None], object] = Keyring.look_up
    are_workers_witnesses: bool = True
    may_select: Callable[[CatchUp, Roster, list[Standing]], bool] = CatchUp.may_admit
    confirms_all_keys: bool = True  # And not only a command's own change.
    pasts: Path = PASTS


@dataclass(frozen=True)
class Knowledge:
    roster: Roster = field(default_factory=Roster)
    keys: Keyring = field(default_factory=Keyring)


class Change(NamedTuple):
    kind: Literal["issued", "ended", "demanded", "revoked", "removed"]  # Keys, twice; a token; a machine.
    subject: str

    def is_in(self, known: Knowledge) -> bool:
        roster, shard = known.roster, known.keys.shard(self.subject)
        if self.kind == "demanded":
            return roster.demands_keys or known.keys.has_had_any
        sets = {
            "issued": shard.issued,
            "ended": shard.revoked,
            "revoked": roster.revoked,
            "removed": roster.removed,
        }
        return self.subject in sets[self.kind]


class Inherited(NamedTuple):
    """What the older version last made of a key. An earlier copy may agree, but is no witness."""

    subject: str
    tenant: str | None  # None if it was not in use.
    last: Shard

    def __hash__(self) -> int:
        return hash(self.subject)

    def __repr__(self) -> str:
        return f"the older version's {id_of(self.subject)} of {self.tenant}"

    def is_in(self, known: Knowledge) -> bool:
        key, ours, last = self.subject, known.keys.shard(self.subject), self.last
        if key in last.revoked:
            return key in ours.revoked
        has_its_record = key not in last.issued or ours.issued.get(key) == last.issued[key]
        return ours.lists.found >= last.lists.found and has_its_record


@dataclass(frozen=True)
class Disk:
    roster: Roster = field(default_factory=Roster)
    keys: Keyring = field(default_factory=Keyring)
    old_keys: StoredKeys | None = None  # In a roster that has yet to be migrated.
    parts: Mapping[str, Encrypted] = field(default_factory=dict)  # A worker has only these.

    @cached_property
    def knowledge(self) -> Knowledge:
        if self.parts:
            return Knowledge(*decrypt_copy(self.parts, SECRET)[:2])
        return Knowledge(
            self.roster, self.keys.merge(self.old_keys.converted().shards if self.old_keys else {})
        )


@dataclass
class Machine:
    name: str
    disk: Disk
    copies: list[Disk] = field(default_factory=list)
    file: dict[str, str] | None = None  # Of --api-keys: tenants by digest.
    is_up: bool = False
    is_full: bool = False
    side: int = 0  # Of a partition.
    memory: Disk = field(default_factory=Disk)
    catching_up: CatchUp | None = None  # A worker has none.
    encrypted: encryption.EncryptedCopy | None = None
    # The rest is for the checks alone.
    started: int = 0
    horizon: int = 0  # The earliest start of any gateway whose word it has.
    has_held: dict[Change | Inherited, int] = field(default_factory=dict)  # Since when, on its disk.
    noted: tuple[Disk | None, int] = None, 0  # The disk, and the number of changes, that this is of.

    @property
    def roster(self) -> Roster:
        return self.memory.knowledge.roster

    @property
    def keys(self) -> Keyring:
        return self.memory.knowledge.keys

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
        self._now, self._rounds, self._last_cut = 1, 0, 0
        self._confirmed: dict[Change | Inherited, int] = {}
        self._tenants: dict[str, set[str]] = {}  # That the operator has given each key, by its digest.
        self._unwanted: set[str] = set()  # Keys that they have tried to revoke.
        self._deleted: set[str] = set()  # Under the older version.
        self._once_deleted: set[str] = set()  # In any copy of that time. Such a key may end, though in use.
        self._tokens: dict[str, Roster] = {}  # The gateways that each names.
        self._is_ending = False
        self._machines: dict[str, Machine] = {}
        self._is_large = seed % LARGE_EVERY == LARGE_EVERY - 1
        self._gateways = GATEWAYS if self._is_large else GATEWAYS[:3]
        if self._draws.random() < 0.4:
            self._inherit(self._draws.choice(read_pasts(rules.pasts)))
        else:
            first = self._machines[GATEWAYS[0]] = Machine(
                GATEWAYS[0], Disk(Roster(machines={GATEWAYS[0]: ""}))
            )
            self._start(first, is_new=True)
            for name in GATEWAYS[1:] if self._is_large else ():
                self._admit(first, name)

    def _inherit(self, past: Past) -> None:
        """One gateway has the last copy. The other disks, and every backup, have any."""
        gateways = GATEWAYS if self._is_large else GATEWAYS[: self._draws.randint(1, 3)]
        workers = WORKERS[: self._draws.randint(0, 2) * ("records" in past.last)]  # 0.3's kept no copy.
        records = {name: Gateway(1, name, "") for name in gateways}
        roster = Roster(machines=dict.fromkeys(gateways + workers, ""), gateways=records)
        newest = self._draws.choice(gateways)
        for name in gateways + workers:
            copies = [_old_disk(name, roster, each) for each in self._draws.choices(past.copies, k=2)]
            disk = _old_disk(name, roster, past.last) if name == newest else copies[0]
            self._machines[name] = Machine(name, disk, copies)
        last = msgspec.convert(past.last, StoredKeys).converted()
        for digest in (digest_of(f"key-{number}-end") for number in range(5)):
            self._tenants[digest] = {"a", "b", id_of(digest)}
            self._confirm(Inherited(digest, past.live.get(digest), last.shard(digest)))
        self._deleted = set(past.deleted)
        stored = (msgspec.convert(each, StoredKeys) for each in past.copies)
        self._once_deleted = {key for each in stored for key in _deleted_in(each)}
        self._note_holders()
        self._now += 1

    def run(self) -> None:
        """Raises BrokenPromiseError."""
        for machine in self._machines.values():
            self._restart(machine)
        events = {
            self._pass_time: 8,
            self._join: 5,
            self._create_key: 4,
            self._revoke_key: 4,
            self._revoke_selection: 1,
            self._revoke_while_cut_off: 0.7,
            self._revoke_on_full_disks: 0.7,
            self._write_file: 3,
            self._import_file: 2,
            self._make_token: 1,
            self._revoke: 2,
            self._remove: 0.5,
            self._kill: 2,
            self._restart: 5,
            self._cut_power: 0.5,
            self._copy_disk: 3,
            self._spoil_disk: 3,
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
        if machine.disk.old_keys:
            self._migrate(machine, machine.disk.old_keys)
        machine.is_up, machine.memory = True, machine.disk
        machine.started = machine.horizon = self._now
        if machine.is_gateway:
            is_alone = not machine.roster.current_gateways.keys() - {machine.name}
            needs_company = is_alone and not is_new
            machine.catching_up = self._rules.catch_up(
                machine.name, is_new=is_new, needs_company=needs_company
            )
            own = {machine.name: Gateway(self._now + 1, machine.name, "")}
            self._learn(machine, Roster(gateways=own, demands_keys=machine.file is not None))
            if machine.file is not None:
                self._confirm(Change("demanded", ""))

    def _migrate(self, gateway: Machine, stored: StoredKeys) -> None:
        held = [change for change in self._confirmed if change.is_in(gateway.disk.knowledge)]
        gateway.memory = gateway.disk = Disk(gateway.disk.roster, self._rules.convert(stored))
        if not all(key in gateway.keys.shard(key).revoked for key in _deleted_in(stored)):
            raise BrokenPromiseError(f"{gateway.name} left a deletion that a later copy could undo")
        if lost := [change for change in held if not self._obeys(gateway, change)]:
            raise BrokenPromiseError(f"{gateway.name} lost {lost} in its migration")

    def _learn(self, gateway: Machine, roster: Roster, shards: Mapping[str, Shard] | None = None) -> None:
        merged = gateway.roster if roster is gateway.roster else gateway.roster.merge(roster)
        keys = self._rules.merge_keys(gateway.keys, shards or {})
        if merged != gateway.roster or keys is not gateway.keys:
            gateway.memory = Disk(merged, keys)
        if not gateway.is_full:
            gateway.disk = gateway.memory

    def _trips(self, *, may_break: bool) -> range:
        is_cut_short = may_break and not self._is_ending and self._draws.random() < CUT_SHORT
        return range(self._draws.randint(1, 2) if is_cut_short else MAX_ROUND_TRIPS)

    def _reached(self, caller: Machine, roster: Roster) -> list[Machine]:
        others = (self._machines[name] for name in roster.current_gateways if name != caller.name)
        return [each for each in others if each.is_up and each.side == caller.side]

    def _exchange(self, caller: Machine, other: Machine) -> Standing | None:
        hashes = None
        for _ in self._trips(may_break=True):
            for teller, hearer in (caller, other), (other, caller):
                standing, offer = teller.rule.standing(teller.roster), teller.keys.offer(hashes)
                self._learn(hearer, teller.roster, offer.shards)
                hashes = offer.hashes
                if self._rules.covers(hearer.keys, offer):
                    hearer.rule.on_gateway(standing, hearer.roster)
                    hearer.horizon = min(hearer.horizon, teller.horizon)
            if hashes == caller.keys.hashes:
                break
        return standing if self._rules.covers(caller.keys, offer) else None

    def _hear_say(self, gateway: Machine, roster: Roster) -> None:
        before = gateway.roster
        self._learn(gateway, roster)
        gateway.rule.on_hearsay(before, gateway.roster)
        gateway.rule.on_company()

    def _testify(self, worker: Machine) -> None:
        """A worker that has lost its copy still has its token, which names the first gateway."""
        names = list(worker.roster.current_gateways) or [GATEWAYS[0]]
        gateway = self._machines[names[self._rounds % len(names)]]
        if not gateway.is_up or gateway.side != worker.side:
            return
        answer: dict[str, Encrypted] = {}
        for _ in self._trips(may_break=False):
            if worker.name in gateway.roster.removed:
                break
            shown = encryption.to_show(worker.memory.parts, answer)
            answer = self._hear_worker(gateway, worker.name, shown)
            if not answer or worker.name in gateway.roster.removed:
                break
            if (parts := encryption.after_answer(worker.memory.parts, shown, answer)) != worker.memory.parts:
                worker.memory = Disk(parts=parts)
        if not worker.is_full:
            worker.disk = worker.memory

    def _hear_worker(self, gateway: Machine, name: str, shown: dict[str, Encrypted]) -> dict[str, Encrypted]:
        has_content = any(part.content for part in shown.values()) and self._rules.are_workers_witnesses
        roster, keys, has_keys = decrypt_copy(shown if has_content else {}, SECRET)
        self._learn(gateway, gateway.roster, gateway.keys.from_worker(keys).shards)
        is_all, before = _encrypt(gateway).covers(shown), gateway.roster
        self._learn(gateway, roster.merge(Roster(machines={name: ""})))
        gateway.rule.on_hearsay(before, gateway.roster)
        if is_all:
            gateway.rule.on_worker(name)
        return _encrypt(gateway).answer(shown, roster_has_keys=has_keys)

    def _round(self) -> None:
        self._now, self._rounds = self._now + 1, self._rounds + 1
        running = [each for each in self._machines.values() if each.is_up]
        for machine in self._draws.sample(running, len(running)):
            if machine.is_gateway:
                closing = machine.keys.closing(UPGRADED_MS + self._now).shards if machine.is_level else None
                self._learn(machine, machine.roster, closing)
                machine.rule.on_round(machine.roster)
                for other in self._reached(machine, machine.roster):
                    self._exchange(machine, other)
            else:
                self._testify(machine)
        self._check()

    def _may_admit(self, gateway: Machine, token: Roster) -> bool:
        self._hear_say(gateway, token)
        fresh = self._sync(gateway)
        return gateway.rule.may_admit(gateway.roster, fresh)

    def _sync(self, gateway: Machine) -> list[Standing]:
        """Of those whose every key it now has."""
        words = (self._exchange(gateway, other) for other in self._reached(gateway, gateway.roster))
        return [each for each in words if each]

    def _record(
        self, gateway: Machine, changes: list[Change], roster: Roster, keys: Keyring | None = None
    ) -> bool:
        """As `relay remove`, `relay token --revoke` and `relay keys` do. Returns whether it succeeds."""
        known, told, asked = gateway.disk.roster.merge(roster), list[Machine](), None
        if keys and self._rules.confirms_all_keys:
            keys = gateway.keys.merge(keys.shards)
        while asked != (asked := set(known.current_gateways)):
            told = [gateway] * gateway.is_up + self._reached(gateway, known)
            for each in told:
                self._learn(each, roster, _differing(keys, each.keys) if keys else None)
                known = known.merge(each.roster)
        has_listened = any(each.rule.standing(each.roster).has_listened for each in told)
        must_save = not keys or bool(keys.shards)  # A gateway speaks for its keys only if it is sent some.
        savers = (each.name for each in told if not (each.is_full and must_save))
        is_confirmed = has_listened and known.are_most(savers)
        for change in changes if is_confirmed else ():
            self._confirm(change)
        return is_confirmed

    def _confirm(self, change: Change | Inherited) -> None:
        self._confirmed.setdefault(change, self._now)
        self.story.append(f"   confirmed: {change}")

    # What the operator does.

    def _join(self, gateway: Machine) -> None:
        names = [name for name in self._gateways + WORKERS if name not in self._machines]
        if names and gateway.is_level and not gateway.is_full and self._may_admit(gateway, Roster()):
            self._admit(gateway, self._draws.choice(names))

    def _admit(self, gateway: Machine, name: str) -> None:
        self._learn(gateway, Roster(machines={name: ""}))
        disk = Disk(gateway.roster) if name in GATEWAYS else Disk()
        joiner = self._machines[name] = Machine(name, disk, side=gateway.side)
        self._start(joiner, is_new=True)
        self.story.append(f"   {name} has joined")
        if joiner.is_gateway:
            self._exchange(joiner, gateway)
        else:
            answer = _encrypt(gateway).answer({}, roster_has_keys=False)
            joiner.disk = joiner.memory = Disk(parts=encryption.after_answer({}, {}, answer))

    def _new_key(self, tenant: str) -> str:
        self._tenants[digest := digest_of(f"key-{self._now}-{len(self._tenants)}")] = {tenant}
        return digest

    def _issue(self, gateway: Machine, asked: list[str], change: Keyring) -> None:
        issued = [Change("issued", digest) for shard in change.shards.values() for digest in shard.issued]
        if {each.subject for each in issued} != {*asked} or any(s.revoked for s in change.shards.values()):
            raise BrokenPromiseError(f"{gateway.name} makes another change than to issue {asked}")
        self._record(gateway, [*issued, Change("demanded", "")], Roster(demands_keys=True), change)

    def _create_key(self, gateway: Machine) -> None:
        if gateway.is_level:
            key = self._new_key("a")
            self._issue(gateway, [key], key_commands.create(gateway.keys, CreateKey("a"), key, self._now))

    def _revoke_key(self, gateway: Machine) -> None:
        """By its id, or by the key itself."""
        if gateway.is_gateway and gateway.is_up and self._tenants:
            digest = self._draws.choice(list(self._tenants))
            with suppress(UserError):
                request = self._draws.choice([RevokeKeys(ids=[id_of(digest)]), RevokeKeys(sha256=[digest])])
                self._end(gateway, request, {digest})

    def _end(self, gateway: Machine, request: RevokeKeys, meant: set[str]) -> bool:
        digests = sorted(key_commands.select(gateway.keys, request))
        if not meant.issuperset(digests) or ((request.ids or request.sha256) and not digests):
            raise BrokenPromiseError(f"{gateway.name} revokes {digests}, which nobody asked for")
        self._unwanted.update(digests)
        ended = [Change("ended", each) for each in digests]
        return self._record(gateway, ended, Roster(), Keyring.of(revoked=digests))

    def _revoke_selection(self, gateway: Machine) -> None:
        """A tenant's keys, or all that a file lacks. If that fails, it is tried once more."""
        if self._draws.random() < 0.5:
            spared = [key for key in self._tenants if self._draws.random() < 0.3]
            request, meant = RevokeKeys(not_in=spared), self._tenants.keys() - spared
        else:
            request = RevokeKeys(tenant=self._draws.choice("ab"))
            meant = {key for key, tenants in self._tenants.items() if request.tenant in tenants}
        for _ in range(2 * gateway.is_level):
            fresh = self._sync(gateway)
            has_read = self._rules.may_select(gateway.rule, gateway.roster, fresh)
            if self._draws.random() < 0.5:
                self._mend_cuts()
            with suppress(UserError):
                if self._end(gateway, request, meant) and has_read:
                    return self._check_ended(gateway, meant)

    def _revoke_while_cut_off(self, gateway: Machine) -> None:
        """From the others, one of which has just made a key."""
        gateway.side, self._last_cut = 1, self._now
        self._create_key(self._draws.choice(list(self._machines.values())))
        self._revoke_selection(gateway)

    def _revoke_on_full_disks(self, gateway: Machine) -> None:
        filled = [each for each in self._machines.values() if not each.is_full and self._draws.random() < 0.7]
        for each in filled:
            each.is_full = True
        self._revoke_selection(gateway)
        for each in filled:
            each.is_full = False

    def _check_ended(self, gateway: Machine, meant: set[str]) -> None:
        """Of each confirmed key that some gateway has had ever since, most must have saved the revocation."""
        self._note_holders()
        gateways = [self._machines[name] for name in gateway.roster.current_gateways]
        for key in sorted(each for each in meant if len(self._tenants[each]) == 1):
            issue, ending = Change("issued", key), Change("ended", key)
            is_kept = any(
                each.has_held.get(issue, math.inf) <= self._confirmed.get(issue, 0) for each in gateways
            )
            savers = [each.name for each in gateways if ending.is_in(each.disk.knowledge)]
            if is_kept and not gateway.roster.are_most(savers):
                raise BrokenPromiseError(
                    f"{gateway.name} confirms a selection, but only {savers} have {ending}"
                )

    def _some_file(self) -> dict[str, str]:
        """Any old keys, as in a backup or a torn file, and perhaps more new ones than fit in a call."""
        old = self._draws.sample(list(self._tenants), min(len(self._tenants), self._draws.randint(0, 3)))
        new = [self._new_key("b") for _ in range(self._draws.choice([0, 1, 1, 2, 2 * SHARDS_A_MESSAGE]))]
        return {digest: min(self._tenants[digest]) for digest in old + new}

    def _write_file(self, gateway: Machine) -> None:
        """A gateway gets a file, or gives it up, only by a restart."""
        if gateway.is_gateway and (gateway.file is not None or not gateway.is_up):
            gateway.file = self._some_file() if gateway.is_up or self._draws.random() < 0.7 else None

    def _import_file(self, gateway: Machine) -> None:
        if gateway.is_level and (file := gateway.file or self._some_file()):
            with suppress(UserError):
                listed = [ImportedKey(*line) for line in file.items()]
                self._issue(gateway, [*file], key_commands.import_keys(gateway.keys, listed, self._now)[0])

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
            self._record(gateway, [Change("revoked", token)], roster)

    def _remove(self, gateway: Machine) -> None:
        if gateway.is_gateway and (
            names := [name for name in WORKERS if name in gateway.disk.roster.machines]
        ):
            name = self._draws.choice(names)
            self._record(gateway, [Change("removed", name)], Roster(removed=frozenset({name})))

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
        """It comes back old, or with nothing but the machine's identity, or with one file lost."""
        self._kill(machine)
        disk = machine.disk
        lost = self._draws.choice(sorted({*disk.keys.shards, *disk.parts, ROSTER}))
        damaged = replace(
            disk,
            roster=Roster() if lost == ROSTER else disk.roster,
            keys=Keyring({name: shard for name, shard in disk.keys.shards.items() if name != lost}),
            parts={name: part for name, part in disk.parts.items() if name != lost},
        )
        choices = [*machine.copies, *machine.copies, Disk(), replace(disk, roster=Roster()), damaged]
        machine.disk = self._draws.choice(choices)
        self._note_holders()
        if self._draws.random() < 0.7:
            self._restart(machine)

    def _fill_disk(self, machine: Machine) -> None:
        machine.is_full = not machine.is_full

    def _cut_off(self, machine: Machine) -> None:
        """Or mend every cut."""
        self._last_cut = self._now
        if self._draws.random() < 0.5:
            machine.side = 1 - machine.side
        else:
            self._mend_cuts()

    def _mend_cuts(self) -> None:
        for each in self._machines.values():
            if each.side:
                each.side, self._last_cut = 0, self._now

    # What must hold.

    def _note_holders(self) -> None:
        for machine in self._machines.values():
            if machine.noted[0] is not machine.disk or machine.noted[1] != len(self._confirmed):
                held = (change for change in self._confirmed if change.is_in(machine.disk.knowledge))
                machine.has_held = {change: machine.has_held.get(change, self._now) for change in held}
                machine.noted = machine.disk, len(self._confirmed)

    def _check(self) -> None:
        self._note_holders()
        for gateway in (each for each in self._machines.values() if each.is_level):
            self._check_answers(gateway)

    def _obeys(self, gateway: Machine, change: Change | Inherited) -> bool:
        """Judged by the keys that it takes, with any file and with none."""
        key, look_up = change.subject, self._rules.look_up
        if isinstance(change, Inherited):
            if key in self._deleted:
                return not look_up(gateway.keys, key, {key: "a"})
            taken, shard = gateway.keys.look_up(key), gateway.keys.shard(key)
            is_imported = key in shard.issued and not shard.issued[key].revision
            may_end = key in self._unwanted or (key in self._once_deleted and key in shard.revoked)
            is_overruled = is_imported or (may_end and not taken)
            return is_overruled or (taken.tenant if taken else None) == change.tenant
        if change.kind == "ended":
            return key in gateway.keys.shard(key).revoked and not look_up(gateway.keys, key, gateway.file)
        if change.kind == "issued":
            is_inherited = (
                len(self._tenants[key]) > 1
            )  # A copy from before the upgrade may say it is deleted.
            may_be_refused = key in self._unwanted or (
                is_inherited and key in gateway.keys.shard(key).revoked
            )
            return may_be_refused or bool(look_up(gateway.keys, key, None))
        return change.is_in(gateway.memory.knowledge)

    def _check_answers(self, gateway: Machine) -> None:
        """It may lack a change only if it, or one that vouched for it, started before a witness had it."""
        for change in (each for each in self._confirmed if not self._obeys(gateway, each)):
            if change.is_in(gateway.memory.knowledge):
                raise BrokenPromiseError(f"{gateway.name} knows of {change}, but goes against it")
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
        is_steady = (
            gateway.horizon == gateway.started and gateway.name in witness.disk.knowledge.roster.gateways
        )
        is_let_in = not any(witness.name in each.roster.removed for each in self._machines.values())
        return is_calling and is_steady and is_let_in

    def _check_the_end(self) -> None:
        self._last_cut = self._now = self._now + 1
        self._is_ending = True
        for machine in self._machines.values():
            machine.side, machine.is_full = 0, False
            self._restart(machine)
        gateways = [each for each in self._machines.values() if each.is_gateway]
        removed = {name for each in self._machines.values() for name in each.roster.removed}
        witnesses = [each for each in self._machines.values() if each.name not in removed]
        kept = [
            change for change in self._confirmed if any(change.is_in(w.memory.knowledge) for w in witnesses)
        ]
        for gateway in gateways[1:]:  # Each is started with a token, which names the first.
            self._exchange(gateway, gateways[0])
        self._hear_say(gateways[0], Roster())  # Some machine joins.
        for _ in range(PATIENCE_ROUNDS):
            self._round()
        for gateway in gateways:
            if not self._may_admit(gateway, Roster()):
                raise BrokenPromiseError(f"{gateway.name} never catches up")
            if lost := [each for each in kept if not self._obeys(gateway, each)]:
                raise BrokenPromiseError(f"{gateway.name} has lost {lost}")
            if gateway.keys != gateways[0].keys:
                raise BrokenPromiseError(f"{gateway.name} has other keys than {gateways[0].name}")
            if strays := [
                key for key, each in gateway.keys.in_use() if each.tenant not in self._tenants[key]
            ]:
                raise BrokenPromiseError(f"{gateway.name} takes {strays} for a tenant that nobody gave them")


def _deleted_in(stored: StoredKeys) -> set[str]:
    """Deleted keys have no secret there. Nor have those that only a gateway's own file brought back."""
    return {key for key, each in stored.records.items() if each.generation > 1 and not each.secret}


def _differing(ours: Keyring, theirs: Keyring) -> dict[str, Shard]:
    return {name: ours.shards[name] for name, hash in ours.hashes.items() if theirs.hashes.get(name) != hash}


def _encrypt(gateway: Machine) -> encryption.EncryptedCopy:
    last = gateway.encrypted
    if last is None or last.roster != gateway.roster or last.keys is not gateway.keys:
        last = gateway.encrypted = encryption.EncryptedCopy(gateway.roster, gateway.keys, SECRET, last)
    return last


def _old_disk(name: str, roster: Roster, api_keys: dict[str, Any]) -> Disk:
    if name in GATEWAYS:
        return Disk(roster, old_keys=msgspec.convert(api_keys, StoredKeys))
    plain = msgspec.json.encode(msgspec.to_builtins(roster) | {"api_keys": api_keys})
    return Disk(
        parts={
            ROSTER: Encrypted(digest_of(plain.decode()).encode(), encryption.encrypt(ROSTER, plain, SECRET))
        }
    )


def failure_of(seed: int, rules: Rules | None = None) -> str | None:
    history = History(seed, rules or Rules())
    try:
        history.run()
    except BrokenPromiseError as error:
        replay = f"python -m tools.histories {seed} 1 {(rules or Rules()).pasts}"
        return "\n".join([*history.story, str(error), f"Replay it with: {replay}"])
    return None


if __name__ == "__main__":
    first, count, pasts = [*sys.argv[1:], *["0", "10000", str(PASTS)][len(sys.argv) - 1 :]]
    seeds, rules = range(int(first), int(first) + int(count)), Rules(pasts=Path(pasts))
    failures = [failure for seed in seeds if (failure := failure_of(seed, rules))]
    print(*failures[:1], f"{len(failures)} of {count} histories broke a promise", sep="\n")
    sys.exit(bool(failures))
