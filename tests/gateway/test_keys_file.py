"""A file of keys gives the keys that its writer meant, or names the line that does not."""

import random
import string
import uuid
from pathlib import Path

import pytest
from prometheus_client import CollectorRegistry
from starlette.datastructures import Headers
from structlog.testing import capture_logs

from relay.cluster.joining.messages import Access
from relay.cluster.keys.keyring import Issue, Keyring, digest_of, id_of
from relay.coordinator.keys.access import AgentsWord
from relay.coordinator.keys.api_keys import ApiKeys
from relay.coordinator.keys.keys_file import read_keys
from relay.coordinator.keys.notices import KeyNotices
from relay.errors import UserError
from relay.front.http.key_headers import keys_in
from relay.gateway.errors import ApiError
from relay.options import ApiOptions
from relay.transport.tls import Credentials

BOTH = "sk-first-0123456789 alice\nsk-second-0123456789 bob\n"
GENERATED, UUID = "sk-91b0c4d7e2a6f353", "550e8400-e29b-41d4-a716-446655440000"


class Gateway:
    """With a file of its own, in a cluster that has these keys."""

    def __init__(self, path: Path, text: str, word: AgentsWord | None = None) -> None:
        (path := path / "keys").write_text(text)
        self.path, self.registry = path, CollectorRegistry()
        self.keys = ApiKeys(ApiOptions(api_keys=path), 8000, word)
        self.notices = KeyNotices(self.keys, self.registry)

    def save(self, text: str | None) -> str:
        """Returns what it then has to say."""
        self.path.unlink() if text is None else self.path.write_text(text)
        assert self.keys.file
        self.keys.file.look()
        self.notices.look()
        return "\n".join(self.notices.lines())

    def tenants(self, *keys: str, path: str = "/v1/models") -> list[str | None]:
        found = (self.keys.holder(keys_in(Headers({"authorization": f"Bearer {key}"})), path) for key in keys)
        return [each.tenant if each else None for each in found]


@pytest.fixture
def word(credentials: Credentials) -> AgentsWord:
    credentials.control_server_authority.write_bytes(credentials.authority.read_bytes())
    word = AgentsWord("nowhere", credentials)
    word.access = Access(None)
    return word


@pytest.mark.parametrize(
    "content",
    [
        b"sk-first-0123456789 alice\r\nsk-second-0123456789 bob\r\n",
        b"sk-first-0123456789 alice\rsk-second-0123456789 bob",
        b"\xef\xbb\xbfsk-first-0123456789 alice\nsk-second-0123456789 bob",
        b"# Ours.\n\n  sk-first-0123456789\talice  # laptop\n  # sk-third-0123456789 carol\n"
        b"sk-second-0123456789  bob #caf\xe9\n",
        "sk-first-0123456789\u00a0alice\nsk-second-0123456789 bob\nsk-second-0123456789 bob\n".encode(),
    ],
)
def test_a_file_as_people_save_it_gives_the_same_keys(content: bytes, tmp_path: Path) -> None:
    (tmp_path / "keys").write_bytes(content)

    assert read_keys(tmp_path / "keys") == {"sk-first-0123456789": "alice", "sk-second-0123456789": "bob"}


@pytest.mark.parametrize(
    "key", ["a1b2c3d4e5f6g7h8", "/k+Q7mX2vR9tLp4K==", "-x_Y7mX2vR9tLp4Kz", "p@ss#w0rd!7mX2vR9"]
)
def test_a_key_alone_is_a_tenant_of_its_own(key: str, tmp_path: Path) -> None:
    assert Gateway(tmp_path, f"{key}\n").tenants(key, "") == [id_of(digest_of(key)), None]


@pytest.mark.parametrize(
    "line",
    [
        *("// hidden carol", "//hidden carol", "// hidden", "; hidden", "- hidden", "-- hidden"),
        *("hidden,carol", "hidden, carol", "hidden;carol", "hidden: carol", "TOKEN=hidden", '"hidden" carol'),
        *(
            "hidden Carol Ltd",
            "hidden carol#x",
            "hidden //carol",
            "hidd\u00e9n carol",
            "hidden\0\0",
            "KEY TENANT",
        ),
        *("sk-first-0123456789 hidden", "Bearer hidden", "export TOKEN=hidden", "[hidden]", "<hidden>"),
        *(f"{name} sk-hidden5d1c7e90ab34f268" for name in ("carol", "1.", "carol-and-daughters-ltd")),
    ],
)
def test_a_line_that_is_not_plain_is_refused_by_its_number_and_not_quoted(line: str, tmp_path: Path) -> None:
    with pytest.raises(UserError, match="line 3 ") as refusal:
        Gateway(tmp_path, f"{BOTH}{line}\n")

    assert "hidd" not in str(refusal.value).replace(str(tmp_path), "")


@pytest.mark.parametrize(
    "line",
    [
        "sk-third-0123456789 550e8400-e29b-41d4-a716-446655440000",
        "sk-third-0123456789 customer-2024-001@example.com",
        "sk-third-0123456789 internationalisation",
        "hunter22-and-hunter23 customer-2024-001@example.com",
        "hunter22-and-hunter23 internationalisation",
        "hunter22-and-hunter23 b2bplatform-staging",
        f"7KQ2-M9XD-4TPA-Z8WN-3HRC {UUID}",
        f"gravel-otter-mandolin-quiver {UUID}",
        f"{UUID} relay-prod-8f3a9c21",
        "550e8400-e29b-41d4-a716-446655440000 9f86d081884c7d65",
    ],
)
def test_a_long_tenant_is_not_taken_for_a_key_in_the_wrong_place(line: str, tmp_path: Path) -> None:
    key, tenant = line.split()

    assert Gateway(tmp_path, f"{line}\n").tenants(key) == [tenant]


@pytest.mark.parametrize(
    "line",
    [
        *(
            "Production keys",
            "PRODUCTION",
            "**Staging**",
            "2027 keys",
            "2027-01-09",
            "Q1 customers",
            "acme-corp",
            "acme-corporation-europe",
        ),
        *(
            "token\ttenant",
            "api_token customer_name",
            "X-Api-Key Owner",
            "ApiKey TenantName",
            "cle_api client",
        ),
        *(
            f"{name} {UUID}"
            for name in ("globex", "globex-holdings-2027", "cus_9f86d081", "ann@globex.example")
        ),
        *(
            "acme-corp sk-acme",
            "key-bank sk-5d1c7e90ab34f268",
            "sk-telecom 5d1c7e90ab34f268",
            "org_9f86d081884c7d65 sk-5d1c7e90ab34f268",
        ),
        *(f"{UUID}{rest}" for rest in (":acme", "|acme", "| acme", " |acme", ":Acme Ltd", " /*old*/")),
    ],
)
def test_a_title_a_header_or_a_muddled_pair_is_never_a_key(line: str, tmp_path: Path) -> None:
    text, gateway = f"{line}\n\n{GENERATED} acme\n", Gateway(tmp_path, BOTH)

    assert "line 1 " in gateway.save(text)
    assert gateway.tenants(line.split()[0], GENERATED) == [None, "acme"]
    with pytest.raises(UserError, match="line 1 "):
        read_keys(gateway.path)


@pytest.mark.parametrize(("opening", "closing"), [("/*", "*/"), ("<!-- For now", "-->")])
def test_keys_that_are_commented_out_together_are_refused(opening: str, closing: str, tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH)

    assert "line 2 is inside" in gateway.save(
        f"{opening}\nsk-first-0123456789 alice\n{closing}\nsk-second-0123456789 bob\n"
    )
    assert gateway.tenants("sk-first-0123456789", "sk-second-0123456789") == [None, "bob"]


def test_a_weak_key_that_is_in_use_outlives_a_generated_one_below_it(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, "open-sesame-please alice\n")

    assert "line 1 may be a title" in gateway.save(f"open-sesame-please alice\n{GENERATED} bob\n")
    assert gateway.tenants("open-sesame-please", GENERATED) == ["alice", "bob"]


def test_no_generated_key_is_taken_for_a_word(tmp_path: Path) -> None:
    draws = random.Random(1)
    alphabets = string.hexdigits[:16], string.ascii_letters, string.ascii_letters + string.digits + "-_"
    keys = ["".join(draws.choices(each, k=22)) for each in alphabets for _ in range(2000)]
    keys += [str(uuid.UUID(int=draws.getrandbits(128))) for _ in range(2000)]
    (tmp_path / "keys").write_text("".join(f"{key} acme\n" for key in keys))

    assert list(read_keys(tmp_path / "keys")) == keys


def test_a_word_that_was_stored_as_a_key_lets_nobody_in_and_is_named(word: AgentsWord) -> None:
    stored = {
        "X-Api-Access-Token": "owner",
        "globex-holdings-ltd": UUID,
        "open-sesame-please": id_of(digest_of("open-sesame-please")),
    }
    word.keys = Keyring.of({digest_of(key): Issue(1, tenant) for key, tenant in stored.items()})
    keys = ApiKeys(ApiOptions(), 8000, word)

    with capture_logs() as logged:
        assert [bool(keys.holder([key])) for key in (*stored, "X-Api-Access-Token")] == [
            False,
            False,
            True,
            False,
        ]

    assert [each["notice"].split()[-1] for each in logged] == [id_of(digest_of(key)) for key in stored][:2]


@pytest.mark.parametrize("key", ["7KQ2-M9XD-4TPA-Z8", "Zq7mX2vR9tLp4K0w", "gravel-otter-mandolin-quiver-7"])
@pytest.mark.parametrize("tenant", [UUID, "cus_Nf4rF3eUfNV2Hi"])
def test_a_stored_key_that_nobody_could_guess_works_whatever_its_tenant(
    key: str, tenant: str, word: AgentsWord
) -> None:
    word.keys = Keyring.of({digest_of(key): Issue(1, tenant)})

    assert ApiKeys(ApiOptions(), 8000, word).holder([key]) == Issue(1, tenant)


def test_a_short_key_stops_a_start_or_an_import_and_an_edit_does_not_add_it(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH)

    said = gateway.save(f"{GENERATED[:15]} dev\n{GENERATED[:16]} acme\n")

    assert "line 1 has a key of under 16 characters" in said
    assert gateway.tenants(GENERATED[:15], GENERATED[:16]) == [None, "acme"]
    with pytest.raises(UserError, match="line 1 has a key of under 16 characters"):
        read_keys(gateway.path)


def test_a_short_key_that_is_stored_gets_the_401_of_any_short_word_and_is_named(word: AgentsWord) -> None:
    word.keys = Keyring.of({digest_of("sk-1234"): Issue(1, "acme")})
    keys, messages = ApiKeys(ApiOptions(), 8000, word), []

    with capture_logs() as logged:
        for key in ("sk-1234", "sk-1235", GENERATED):
            with pytest.raises(ApiError) as refusal:
                keys.tenant_of([key], "/v1/models", is_demanded=True)
            messages.append(str(refusal.value))

    assert messages[0] == messages[1]
    assert ["under 16 characters" in each for each in messages] == [True, True, False]
    assert [each["notice"].split()[-1] for each in logged] == [id_of(digest_of("sk-1234"))]


def test_a_lost_file_is_no_reason_to_revoke_its_keys(tmp_path: Path, word: AgentsWord) -> None:
    word.keys = Keyring.of({digest_of("sk-first-0123456789"): Issue(1, "alice")})
    gateway = Gateway(tmp_path, BOTH, word)

    said = gateway.save(None)

    assert "is missing" in said and "revoke" not in said
    assert gateway.registry.get_sample_value("relay:keys_not_in_file") == 0


@pytest.mark.parametrize("text", ["", "sk-second-0123456789 bob\n"])
def test_a_file_that_lets_nobody_in_is_noticed(text: str, tmp_path: Path, word: AgentsWord) -> None:
    word.keys = Keyring.of(revoked=[digest_of("sk-second-0123456789")])
    gateway = Gateway(tmp_path, BOTH, word)

    assert gateway.save(BOTH) == ""
    assert "takes none" in gateway.save(text)
    assert gateway.registry.get_sample_value("relay:key_notices", {"kind": "no_key"}) == 1


def test_a_file_in_utf_16_is_refused_as_that(tmp_path: Path) -> None:
    (tmp_path / "keys").write_text(BOTH, encoding="utf-16")

    with pytest.raises(UserError, match="line 1 is not UTF-8"):
        read_keys(tmp_path / "keys")


def test_a_file_without_keys_does_not_leave_the_gateway_open(tmp_path: Path) -> None:
    with pytest.raises(UserError, match="holds no API key"):
        Gateway(tmp_path, "# None yet.\n\n")


def test_a_line_that_is_switched_off_is_refused_and_the_rest_go_on(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH)

    said = gateway.save("// sk-first-0123456789 alice\nsk-second-0123456789 bob\n")

    assert gateway.tenants("sk-first-0123456789", "//", "sk-second-0123456789") == [None, None, "bob"]
    assert "line 1 is not KEY or KEY TENANT" in said


def test_a_lost_file_lets_nobody_in_and_loses_nothing(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH)

    assert "is missing" in gateway.save(None)
    assert gateway.keys.are_demanded and gateway.tenants("sk-first-0123456789", "sk-second-0123456789") == [
        None,
        None,
    ]

    assert gateway.save(BOTH) == ""
    assert gateway.tenants("sk-first-0123456789", "sk-second-0123456789") == ["alice", "bob"]


def test_a_key_is_not_taken_under_half_of_its_tenants_name(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH)

    assert "line 3 has no line break" in gateway.save(BOTH + "sk-third-0123456789 car")
    assert gateway.tenants("sk-third-0123456789") == [None]

    gateway.save(BOTH + "sk-third-0123456789 carol\n")
    assert gateway.save(BOTH + "sk-third-0123456789 carol") == ""
    assert gateway.tenants("sk-third-0123456789") == ["carol"]


def test_a_last_line_with_no_line_break_is_taken_at_a_start_and_mended_by_its_end(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, f"{GENERATED} ac")
    assert gateway.tenants(GENERATED) == ["ac"]

    gateway.save(f"{GENERATED} acme\n")

    assert gateway.tenants(GENERATED) == ["acme"]


def test_half_a_key_is_not_taken_after_the_file_was_half_written_at_the_start(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, BOTH[:-2])
    gateway.save(BOTH)

    gateway.save(BOTH + "sk-third-01234567")

    assert gateway.tenants("sk-third-01234567") == [None]


def test_a_secret_that_never_had_a_line_break_can_be_rotated(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, "sk-first-0123456789 alice")

    gateway.save("sk-second-0123456789 alice")

    assert gateway.tenants("sk-first-0123456789", "sk-second-0123456789") == [None, "alice"]


def test_so_it_can_after_whole_lines_were_appended(tmp_path: Path) -> None:
    gateway = Gateway(tmp_path, "sk-first-0123456789 alice")
    gateway.save("sk-first-0123456789 alice\n")
    gateway.save("sk-first-0123456789 alice\nsk-third-0123456789 carol\n")

    gateway.save("sk-second-0123456789 alice")

    assert gateway.tenants("sk-second-0123456789") == ["alice"]


def test_a_backup_that_is_copied_back_deletes_no_key(tmp_path: Path, word: AgentsWord) -> None:
    word.keys = Keyring.of({digest_of("sk-third-0123456789"): Issue(1, "carol")})
    gateway = Gateway(tmp_path, BOTH + "sk-third-0123456789 carol\n", word)

    said = gateway.save(BOTH)

    assert gateway.tenants("sk-third-0123456789") == [None]
    assert said.endswith(f"relay keys revoke {id_of(digest_of('sk-third-0123456789'))}")
    assert gateway.registry.get_sample_value("relay:keys_not_in_file") == 1
    assert gateway.save(BOTH + "sk-third-0123456789 carol\n") == ""
    assert gateway.tenants("sk-third-0123456789") == ["carol"]


def test_a_tool_that_writes_the_whole_file_does_not_undo_a_revocation(
    tmp_path: Path, word: AgentsWord
) -> None:
    gateway = Gateway(tmp_path, BOTH, word)
    word.keys = Keyring.of(revoked=[digest_of("sk-second-0123456789")])

    gateway.save(text := BOTH + "sk-third-0123456789 carol\n")

    assert gateway.tenants("sk-first-0123456789", "sk-second-0123456789", "sk-third-0123456789") == [
        "alice",
        None,
        "carol",
    ]
    assert gateway.path.read_text() == text


def test_an_admin_key_commands_a_gateway_whose_file_lacks_it(tmp_path: Path, word: AgentsWord) -> None:
    word.keys = Keyring.of({digest_of("sk-root-0123456789"): Issue(1, "ops", is_admin=True)})
    gateway = Gateway(tmp_path, BOTH, word)

    assert gateway.tenants("sk-root-0123456789", path="/admin/keys") + gateway.tenants(
        "sk-root-0123456789"
    ) == ["ops", None]
    assert gateway.save(BOTH) == ""
