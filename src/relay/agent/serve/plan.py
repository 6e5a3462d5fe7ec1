"""What a start of `relay serve` changes in its cluster, given the roster. See `precedence` for the rule."""

from dataclasses import asdict
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace

from relay.agent.host.state_folder import StateFolder
from relay.agent.pools.lost_specs import at_hand
from relay.agent.serve.command import Inheritance, ServeCommand, last_flags, spec_of
from relay.agent.serve.own_lineage import own_lineage, with_use
from relay.agent.serve.spellings import changed_flags, place_of, with_spellings
from relay.agent.specs.cluster_spec import recipe_at
from relay.cluster.catalog import Catalog, Phase, Pool, give_same_tokens
from relay.cluster.joining.replica import Replica
from relay.cluster.refusals import refusal_of
from relay.cluster.roster import Roster
from relay.cluster.settings import MOST
from relay.control.changes import precedence
from relay.control.changes.config import OF_POOL, dashed, typed
from relay.control.changes.precedence import OF_MODEL
from relay.control.changes.recipes import Recipe, note_recipe, recipe_for
from relay.errors import UserError
from relay.migrations.flags import migrate_flags
from relay.model.errors import CheckpointError
from relay.model.gguf.missing_fields import SUFFIX, MissingFieldsError
from relay.options import ServingOptions
from relay.system.terminal import Terminal

OVERRULED = (
    "The cluster goes on with what `relay model` last chose, and not with {}, which it has had before. "
    "To change that, run `relay model replace` or `add`."
)
HOLDS = "--{}={} holds, as `relay config set` last chose."
AS_IT_WAS = "The cluster goes on with the model as it was, since {}"
ONLY_OTHERS = "Only the other models are served, since {}."
OTHER_WEIGHTS = AS_IT_WAS.format(
    "the weights in {} have changed, and may be damaged. To serve them, run `relay model replace`."
)
UNUSED = "This MODEL was removed, so no model gets {}. Give that to `relay config set --model NAME`."


class Plan(NamedTuple):
    catalog: Catalog  # As it is to be.
    recipe: Recipe  # Of this command's model, as that is to be.
    replica: Replica | None = None  # Files that have just been checked.
    remarks: tuple[str, ...] = ()
    is_final: bool = True  # Otherwise it awaits another change, or a spec, and must then plan again.


class Planner:
    """It writes nothing. Every method blocks, and raises UserError."""

    def __init__(self, command: ServeCommand, folder: StateFolder, terminal: Terminal) -> None:
        self._command, self._folder, self._terminal = command, folder, terminal
        self._flags, self._last_flags = command.flags, last_flags(folder)
        self._is_repeated = bool(self._last_flags) and folder.serve_command.read_bytes() == command.words
        self._written: list[tuple[object, Replica]] = []  # Each with what it inherited.

    def plan(self, roster: Roster) -> Plan:
        held = self._folder.replicas()
        catalog = migrate_flags(roster.catalog, self._folder.path, held, self._flags, self._last_flags)
        catalog = with_spellings(catalog, self._flags)
        catalog = catalog.merge(Catalog(settings=precedence.live_change(self._command.serving, catalog)))
        new = set(precedence.unseen(self._flags, catalog))
        if "model" not in new and self._is_way_out(replace(roster, catalog=catalog)):
            new.add("model")
        sighting = precedence.seen({name: self._flags[name] for name in new}, catalog.last_stamp + 1)
        catalog = with_spellings(catalog.merge(Catalog(settings=sighting)), self._flags)
        roster = replace(roster, catalog=catalog)
        plan = self._plan_for(own_lineage(self._command.model, catalog), roster)
        live, given = asdict(catalog.settings.options), self._command.serving
        differing = {name: value for name, value in live.items() if value != min(getattr(given, name), MOST)}
        return plan._replace(remarks=(*plan.remarks, *_remarks(differing)))

    def _is_way_out(self, roster: Roster) -> bool:
        """A gateway that can serve no model does not start, so there no command could choose another."""
        catalog = roster.catalog
        if not precedence.overruled(
            {"model": self._command.model}, [own_lineage(self._command.model, catalog)], catalog
        ):
            return False
        if any(self._has_files(pool, roster) for pool in _that_may_serve(catalog)):
            return False
        for pool in catalog.wanted.values() if self._folder.serve_command.exists() else ():
            recipe = recipe_at(self._folder, pool.spec, catalog)
            raise UserError(
                f"`relay model` last chose {recipe.places['model'] if recipe else pool.names[0]}, which has "
                f"changed or gone; put it back, serve another MODEL, or delete {self._folder.serve_command} "
                "to go back to this one"
            )
        return True

    def _plan_for(self, lineage: int, roster: Roster, *, may_move: bool = True) -> Plan:
        roster = replace(roster, catalog=(catalog := with_use(self._command.model, lineage, roster.catalog)))
        base = next((pool for pool in catalog.current.values() if pool.lineage == lineage), None)
        recipe = recipe_at(self._folder, base.spec, catalog) if base else None
        overruled = precedence.overruled(self._flags, [lineage], catalog)
        theirs = {name: recipe.flags[name] for name in sorted(overruled) if recipe}
        differing = {name: theirs.get(name) for name in overruled if self._differs(name, theirs)}
        plan = Plan(catalog, self._command.recipe.with_flags(theirs), remarks=_remarks(differing))
        if any(x.lineage == lineage and not x.is_from_serve for x in catalog.unconfirmed.values()):
            return plan._replace(is_final=False)
        held = self._folder.replica_of(base.spec) if base else None
        if "model" in overruled and not base:
            return plan._replace(
                catalog=_withdrawing(catalog), remarks=(*plan.remarks, *_unused(plan.recipe))
            )
        if "model" in overruled and not self._adds_to(recipe, overruled):
            return plan._replace(catalog=_withdrawing(catalog))
        if base and not held and (overruled.intersection(OF_MODEL) or (overruled and not recipe)):
            return plan._replace(is_final=False)
        try:
            replica = self._write(theirs, held, recipe, roster)
            names = replica.names(replica.open())
        except (UserError, CheckpointError, OSError) as error:
            return plan._replace(remarks=(*plan.remarks, self._going_on_despite(error, base, roster)))
        has_same_tokens = base and give_same_tokens(replica.spec.id, base.spec)
        may_replace_copies = len(roster.current_gateways) > 1 and not has_same_tokens
        if recipe and may_replace_copies and self._may_be_damaged(replica, held, recipe):
            return plan._replace(remarks=(*plan.remarks, _about_other_weights(recipe_for(replica), recipe)))
        namesakes = [pool.lineage for pool in catalog.wanted.values() if set(names) & set(pool.names)]
        if may_move and namesakes and lineage not in namesakes:
            return self._plan_for(namesakes[0], roster, may_move=False)
        made = recipe_for(replica).with_flags({name: x for name, x in theirs.items() if isinstance(x, Path)})
        if has_same_tokens and recipe and _lacks_only_a_sibling(made, recipe):
            return plan._replace(catalog=_withdrawing(catalog))
        catalog = catalog.merge(Catalog(settings=note_recipe(replica.spec.id, made, catalog)))
        catalog = self._asking_for(replica.spec.id, names, lineage, replace(roster, catalog=catalog))
        return plan._replace(catalog=catalog, replica=replica)

    def _may_be_damaged(self, made: Replica, held: Replica | None, recipe: Recipe) -> bool:
        """Nothing tells new weights in an old place from damage, which must not replace the sound copies."""
        place = place_of(made.original(made.spec.model))
        earlier = (
            x for x in reversed(self._folder.replicas()) if place_of(x.original(x.spec.model)) == place
        )
        last = held or next(earlier, made)  # An old disk may lack the spec that is served.
        # The recipe has the place on the gateway that took the command, which may be another.
        is_old_place = any(
            place == place_of(x.places["model"]) for x in (recipe, held and recipe_for(held)) if x
        )
        return is_old_place and not _has_the_weights_of(last, made)

    def _going_on_despite(self, error: Exception, base: Pool | None, roster: Roster) -> str:
        """A reboot serves whatever it still can, but a new command that is wrong stops the start."""
        recipe = recipe_at(self._folder, base.spec, roster.catalog) if base else None
        is_reboot = self._is_repeated or (recipe and not changed_flags(self._command.recipe, recipe))
        lacks_fields = isinstance(error, MissingFieldsError) and not (base and self._has_kept_fields(base))
        if lacks_fields or (base and self._is_unreadable(base)):
            others = [pool for pool in _that_may_serve(roster.catalog) if pool != base]
            if is_reboot and any(self._has_files(pool, roster) for pool in others):
                return ONLY_OTHERS.format(error)
            raise UserError(str(error)) from None
        if is_reboot and base and self._has_files(base, roster):
            return refusal_of(base, roster.catalog) or AS_IT_WAS.format(error)
        if is_reboot and any(self._has_files(x, roster) for x in _that_may_serve(roster.catalog)):
            return ONLY_OTHERS.format(error) + " Put it back, or run `relay model remove`."
        raise UserError(str(error)) from None

    def _differs(self, name: str, theirs: dict[str, Any]) -> bool:
        if name in OF_MODEL:
            return self._flags[name] is not None and str(self._flags[name]) != str(theirs.get(name))
        return bool(self._flags[name] != theirs.get(name, self._flags[name]))

    def _adds_to(self, recipe: Recipe | None, overruled: set[str]) -> bool:
        """Whether a flag that holds may change a model which a command has chosen. A file may be edited."""
        holding = ((name, value) for name, value in self._flags.items() if name not in overruled)
        return any(not recipe or isinstance(x, Path) or x != recipe.flags[name] for name, x in holding)

    def _write(
        self, theirs: dict[str, Any], held: Replica | None, recipe: Recipe | None, roster: Roster
    ) -> Replica:
        """If nothing has changed it is the spec that we hold, so that nothing need be written."""
        folder, catalog = self._folder, roster.catalog
        if held:
            names = theirs.keys() - {"model"} | ({"draft_choice"} if "draft_model" in theirs else set())
            theirs = theirs | {name: getattr(held.serving, name, theirs.get(name)) for name in names}
        key = theirs, recipe and recipe.places
        if not (replica := next((each for its_key, each in self._written if its_key == key), None)):
            recipes = filter(None, (recipe, *map(recipe_for, reversed(folder.replicas()))))
            paths = [place for each in recipes for place in each.places.values()]
            inherited = Inheritance(theirs, held, paths, must_keep_its_spec(roster), self._last_flags)
            last_stamp = max([catalog.last_stamp, *(each.spec.stamp for each in folder.replicas())])
            self._written.append(
                (key, replica := spec_of(self._command, inherited, last_stamp, self._terminal))
            )
        last = folder.replica_of(replica.spec.id)
        is_same = last and (last.spec.files, last.spec.layout) == (replica.spec.files, replica.spec.layout)
        return replace(replica, spec=last.spec) if last and is_same else replica

    def _asking_for(self, spec: str, names: tuple[str, ...], lineage: int, roster: Roster) -> Catalog:
        """In place of that lineage's model. If that was removed, it is added."""
        catalog = roster.catalog
        kin = {id: pool for id, pool in catalog.live.items() if pool.lineage == lineage}
        standing = [
            pool for pool in kin.values() if pool.phase in (Phase.STARTING, Phase.SWITCHING, Phase.OPEN)
        ]
        if standing and standing[-1].spec == spec and standing[-1].id in catalog.wanted:
            return catalog
        catalog, stamp = _withdrawing(catalog), catalog.last_stamp + 1
        serving = [pool for id, pool in kin.items() if id in catalog.current]
        if any(pool.spec == spec for pool in serving):
            return catalog
        lineage = lineage if serving or not catalog.wanted else stamp
        pool = Pool(Phase.STARTING, stamp, spec, names, lineage, may_interrupt=True, is_from_serve=True)
        catalog = with_use(self._command.model, lineage, catalog)
        if pool.is_addition or any(self._is_worth_keeping(each, pool, roster) for each in serving):
            return catalog.merge(Catalog({pool.id: pool}))
        closing = catalog.advance(kin, Phase.CLOSED)
        return catalog.merge(Catalog({pool.id: replace(pool, phase=Phase.OPEN)})).merge(closing)

    def _is_worth_keeping(self, pool: Pool, successor: Pool, roster: Roster) -> bool:
        """Until its successor serves. A lone machine's has stopped, and its earlier flags bring it back."""
        if self._is_unreadable(pool):  # Its workers cannot start, so they would never be handed over.
            return False
        is_alone = len(roster.machines.keys() - roster.removed) <= 1
        is_by_flags = pool.is_from_serve and not precedence.has_commands(pool.lineage, roster.catalog)
        may_go = is_alone and is_by_flags and _has_machines(successor, roster, self._folder)
        return not may_go and _has_machines(pool, roster, self._folder) and self._has_files(pool, roster)

    def _has_kept_fields(self, pool: Pool) -> bool:
        """If not, its early GGUF file would fail on every node."""
        held = self._folder.replica_of(pool.spec)
        return bool(held and any(name.endswith(SUFFIX) for name in held.spec.files))

    def _is_unreadable(self, pool: Pool) -> bool:
        """Whether an earlier release stored files that this one refuses to open."""
        held = self._folder.replica_of(pool.spec)
        try:
            if held:
                held.open()
        except CheckpointError:
            return bool(held and held.is_intact())
        return False

    def _has_files(self, pool: Pool, roster: Roster) -> bool:
        return len(roster.current_gateways) > 1 or bool(at_hand(self._folder, pool.spec, roster.catalog))


def must_keep_its_spec(roster: Roster) -> bool:
    """Whether a change that nobody asked for would disturb other gateways, or an operator's command."""
    is_commanded = not all(pool.is_from_serve for pool in roster.catalog.current.values())
    return is_commanded or len(roster.current_gateways) > 1


def _has_the_weights_of(last: Replica, made: Replica) -> bool:
    """By their whole files: digests may be inherited, and a GGUF file's header has its config."""
    weights = (name for name, file in last.spec.files.items() if file.has_weights or name.endswith(".gguf"))
    shared = (name for name in weights if name in made.paths and not last.spec.only_drafts(name))
    return made.spec.digests == last.spec.digests and all(
        last.spec.files[name].is_still_at(made.path(name)) for name in shared
    )


def _has_machines(pool: Pool, roster: Roster, folder: StateFolder) -> bool:
    recipe = recipe_at(folder, pool.spec, roster.catalog)
    return len(roster.workers) >= (recipe.layout.stages if recipe else 1)


def _that_may_serve(catalog: Catalog) -> list[Pool]:
    """Those that are wanted, and those that would be again if a change were given up."""
    changing = {pool.lineage for pool in catalog.unconfirmed.values()}
    before = (x for x in catalog.retiring.values() if x.phase is Phase.OPEN and x.lineage in changing)
    return [*catalog.wanted.values(), *before]


def _withdrawing(catalog: Catalog) -> Catalog:
    """With no change that an earlier start asked for still under way."""
    earlier = (id for id, pool in catalog.unconfirmed.items() if pool.is_from_serve)
    return catalog.merge(catalog.advance(earlier, Phase.CANCELLED))


def _lacks_only_a_sibling(made: Recipe, recipe: Recipe) -> bool:
    """One that Relay chose has gone, or would not be chosen now. That is no reason to restart workers."""
    without = recipe.with_flags({"draft_model": None, "draft_choice": None})
    return recipe.serving.draft_choice == "found" and made == without


def _about_other_weights(made: Recipe, served: Recipe) -> str:
    unused = " and ".join(f"--{dashed(name)}" for name in changed_flags(made, served))
    return OTHER_WEIGHTS.format(made.places["model"]) + f" It keeps its {unused} too." * bool(unused)


def _unused(recipe: Recipe) -> list[str]:
    usual = asdict(ServingOptions()) | {"stages": 1, "rings": None, "sites": ()}
    given = [f"--{dashed(name)}" for name in OF_POOL if recipe.flags[name] != usual[name]]
    return [UNUSED.format(" and ".join(given))] if given else []


def _remarks(differing: dict[str, Any]) -> tuple[str, ...]:
    """Of flags that are overruled, given what holds in their place."""
    of_model = [
        "this MODEL" if name == "model" else f"--{dashed(name)}" for name in OF_MODEL if name in differing
    ]
    rest = (
        HOLDS.format(dashed(name), typed(x)) for name, x in sorted(differing.items()) if name not in OF_MODEL
    )
    return *([OVERRULED.format(" and ".join(of_model))] if of_model else []), *rest
