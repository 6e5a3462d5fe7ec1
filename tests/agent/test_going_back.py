"""Going back to Relay 0.5 undoes the later changes of pools for good. No restore or upgrade undoes any."""

from pathlib import Path

import msgspec
import pytest

from relay.agent.state_folder import Identity, StateFolder
from relay.control.joining.catalog import Catalog, Phase, Pool
from relay.control.joining.keyring import Keyring
from relay.control.joining.merging import canonical
from relay.control.joining.messages import ROSTER, Sealed
from relay.control.joining.roster import Roster
from relay.control.joining.sealing import SealedCopy, decrypt, unseal
from relay.control.joining.settings import choice_of

SECRET = b"secret"
Copy = dict[str, Sealed]
of_any_size = pytest.mark.parametrize("size", [1, 3])


class Gateway:
    """Its roster, as either release reads and writes it."""

    def __init__(self, path: Path) -> None:
        self.name, self.folder, self.release = path.name, StateFolder(path), "0.5"
        self.folder.save_identity(Identity(self.name, b"", is_gateway=True))
        self.file = self.folder.roster_file
        self.file.write_bytes(b"{}")

    @property
    def roster(self) -> Roster:
        is_old = self.release == "0.5"
        return msgspec.json.decode(self.file.read_bytes(), type=Roster) if is_old else self.folder.roster

    @property
    def spec(self) -> str:
        (pool,) = self.roster.catalog.current.values()
        return pool.spec

    def merge(self, change: Roster) -> None:
        if self.release == "0.5":
            self.file.write_bytes(canonical(self.roster.merge(change)))
        else:
            self.folder.save_roster(self.roster.merge(change))

    def seal(self) -> Copy:
        return SealedCopy(self.roster, Keyring(), SECRET).answer({}, is_old=False)

    def hear(self, copy: Copy) -> None:
        if self.release == "0.5":
            self.merge(msgspec.json.decode(decrypt(ROSTER, copy[ROSTER].content, SECRET), type=Roster))
        else:
            self.merge(unseal(copy, SECRET, self.roster).roster)


class Cluster:
    """It begins on 0.5, with the spec `a`."""

    def __init__(self, path: Path, size: int) -> None:
        self.gateways, self.now_s = [Gateway(path / f"g-{number}") for number in range(size)], 0
        self.first, self.last = self.gateways[0], self.gateways[-1]
        self.start("0.5")
        self.choose("a")

    def tell(self, change: Roster) -> None:
        for each in self.gateways:
            each.merge(change)

    def start(self, release: str, *only: Gateway) -> None:
        """One at a time."""
        for each in only or self.gateways:
            each.release, self.now_s = release, self.now_s + 1
            each.merge(each.roster.announcement(each.name, each.name, "", self.now_s))
            self.tell(each.roster)

    def choose(self, spec: str) -> None:
        catalog = self.first.roster.catalog
        pool = Pool(Phase.OPEN, catalog.last_stamp + 1, spec, ("main",))
        self.tell(
            Roster(catalog=catalog.advance(catalog.pools, Phase.CLOSED).merge(Catalog({pool.id: pool})))
        )

    def back_up(self) -> dict[Gateway, bytes]:
        return {each: each.file.read_bytes() for each in self.gateways}

    def restore(self, backup: dict[Gateway, bytes], release: str) -> None:
        for each, content in backup.items():
            each.release = release
            each.file.write_bytes(content)
        self.start(release, *backup)

    def upgrade_and_choose(self, spec: str) -> Copy:
        """Returns what the workers then hold."""
        self.start("0.6")
        self.choose(spec)
        return self.first.seal()


@of_any_size
def test_a_worker_that_was_off_meanwhile_brings_back_all_but_the_pools(tmp_path: Path, size: int) -> None:
    backup = (cluster := Cluster(tmp_path, size)).back_up()
    cluster.tell(Roster(removed=frozenset({"w-0"}), catalog=Catalog(settings=choice_of({"stall_s": 50}, 9))))
    on_the_spare = cluster.upgrade_and_choose("b")
    cluster.restore(backup, "0.5")

    for gateway in cluster.gateways:
        cluster.start("0.6", gateway)
        gateway.hear(on_the_spare)

        assert gateway.spec == "a"
        assert gateway.roster.removed == {"w-0"} and gateway.roster.catalog.settings.options.stall_s == 50


@of_any_size
def test_a_restore_from_before_the_upgrade_undoes_nothing(tmp_path: Path, size: int) -> None:
    backup = (cluster := Cluster(tmp_path, size)).back_up()
    on_a_worker = cluster.upgrade_and_choose("b")
    cluster.restore(backup, "0.6")
    cluster.start("0.6")

    cluster.last.hear(on_a_worker)

    assert cluster.last.spec == "b"


@of_any_size
def test_a_restore_after_the_second_upgrade_takes_only_what_was_chosen_since(
    tmp_path: Path, size: int
) -> None:
    backup = (cluster := Cluster(tmp_path, size)).back_up()
    on_the_spare = cluster.upgrade_and_choose("b")
    cluster.restore(backup, "0.5")
    cluster.start("0.6")
    backup, on_a_worker = cluster.back_up(), cluster.upgrade_and_choose("c")
    cluster.restore(backup, "0.6")

    cluster.last.hear(on_the_spare)
    assert cluster.last.spec == "a"
    cluster.last.hear(on_a_worker)
    assert cluster.last.spec == "c"


@pytest.mark.parametrize("removed_under", ["0.5", "0.6"])
def test_a_gateway_that_never_went_back_does_not_count_once_it_is_removed(
    tmp_path: Path, removed_under: str
) -> None:
    cluster = Cluster(tmp_path, 2)
    cluster.start("0.6", lost := cluster.first)
    backup = {(kept := cluster.last): kept.file.read_bytes()}
    on_the_spare = cluster.upgrade_and_choose("b")
    cluster.gateways.remove(lost)
    cluster.restore(backup, "0.5")

    for release in "0.5", "0.6":
        cluster.start(release)
        if release == removed_under:
            cluster.tell(Roster(removed=frozenset({lost.name})))
    kept.hear(on_the_spare)

    assert kept.spec == "a"


def test_a_restore_undoes_nothing_though_every_gateway_of_0_5_has_been_removed(tmp_path: Path) -> None:
    (cluster := Cluster(tmp_path, 1)).start("0.6")
    cluster.gateways.append(later := Gateway(tmp_path / "later"))
    cluster.start("0.6", cluster.first, later)
    cluster.tell(Roster(removed=frozenset({cluster.first.name})))
    backup, on_a_worker = cluster.back_up(), cluster.upgrade_and_choose("b")
    cluster.restore({later: backup[later]}, "0.6")

    later.hear(on_a_worker)

    assert later.spec == "b"


def test_one_gateway_that_restarts_on_0_5_during_an_upgrade_has_not_gone_back(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path, 3)
    cluster.start("0.6", cluster.first)
    cluster.choose("b")
    copy, sealed = cluster.first.seal(), cluster.first.roster

    cluster.start("0.5", cluster.last)
    cluster.start("0.6", cluster.last)

    assert unseal(copy, SECRET, cluster.last.roster).roster == sealed


def test_during_an_upgrade_an_old_disk_of_0_5_learns_a_change_from_a_worker(tmp_path: Path) -> None:
    backup = (cluster := Cluster(tmp_path, 3)).back_up()
    cluster.choose("b")
    cluster.start("0.6", cluster.first)
    cluster.restore({cluster.last: backup[cluster.last]}, "0.5")

    cluster.last.hear(cluster.first.seal())

    assert cluster.last.spec == "b"


def test_a_cluster_can_go_back_from_half_an_upgrade_in_which_it_was_changed(tmp_path: Path) -> None:
    backup = (cluster := Cluster(tmp_path, 3)).back_up()
    cluster.start("0.6", cluster.first)
    cluster.choose("b")
    cluster.start("0.6", cluster.last)
    on_a_worker = cluster.last.seal()
    cluster.restore(backup, "0.5")

    cluster.first.hear(on_a_worker)

    assert cluster.first.spec == "a"
