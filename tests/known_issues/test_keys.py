"""Keys that work, or can be found, though they should not."""

from pathlib import Path

from relay.control.joining.catching_up import PATIENCE_ROUNDS, CatchUp
from relay.control.joining.keyring import digest_of
from relay.control.joining.migration import StoredKey, StoredKeys
from relay.control.joining.roster import Gateway, Roster
from relay.gateway.keys_file import KeysFile
from tests.gateway import gate
from tests.known_issues.marks import known_issue

KEY = "sk-5d1c7e90ab34f268"
DIGEST = digest_of(KEY)


@known_issue("S410")
def test_a_key_that_was_deleted_at_the_upgrade_stays_so_whatever_copy_of_0_4_turns_up() -> None:
    deleted = StoredKeys(records={DIGEST: StoredKey(2)}).converted()
    upgraded = deleted.merge(deleted.closing(1000).shards)
    brought_back = StoredKeys(records={DIGEST: StoredKey(3, 1, "acme", KEY)}).converted()

    assert upgraded.merge(brought_back.shards).look_up(DIGEST) is None


@known_issue("S410")
def test_a_backup_of_the_file_does_not_bring_back_a_key_that_was_deleted_under_0_3() -> None:
    upgraded = StoredKeys(2, "sk-91b0c4d7e2a6f353 kept\n").converted()

    assert upgraded.look_up(DIGEST, own_file={DIGEST: "deleted"}) is None


@known_issue("S411")
def test_a_gateway_that_may_be_on_an_old_disk_waits_for_the_worker_that_would_know() -> None:
    roster = Roster(machines={"only": "", "silent": ""}, gateways={"only": Gateway(1, "here", "")})
    rule = CatchUp("only", is_new=False, needs_company=False)

    for _ in range(2 * PATIENCE_ROUNDS):
        rule.on_round(roster)

    assert rule.problem(roster)


@known_issue("S412")
def test_a_file_that_is_half_written_at_the_start_gives_no_key_half_a_tenant(tmp_path: Path) -> None:
    (path := tmp_path / "keys").write_text(f"{KEY} acme\n"[:-3])

    assert KeysFile(path).tenants.get(DIGEST) != "ac"


@known_issue("S730")
def test_the_first_request_with_a_key_does_not_wait_for_a_flood_from_the_same_proxy() -> None:
    front = gate.Gate()

    front.ask_at_once([*((f"sk-{guess}",) for guess in range(gate.FLOOD)), (gate.KEY,)])

    assert front.judged.index((gate.KEY,)) < gate.FLOOD / 2
