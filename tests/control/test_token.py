"""A machine is restarted with the command that it joined with, so a token must outlive an upgrade."""

from relay.cluster.joining.token import make_token, parse_token

SECRET = b"s"
OF_RELAY_0_3 = (
    "relay1_ssi2gyj2ghcballrczblojvqiqawe7fj7owdf5mtyqdeofjy7eil7ttxgwkabqweca3apdqnbik4sqaci3ivw42cidja"
)


def test_a_token_of_an_earlier_version_still_admits() -> None:
    token = parse_token(OF_RELAY_0_3)

    token.check(SECRET, (), now_s=0)

    assert (token.addresses, token.gateways, str(token)) == (("a:1",), {}, OF_RELAY_0_3)


def test_a_token_is_read_back_with_its_gateways() -> None:
    token = make_token({"first": "a:1"}, ["b:2"], b"authority", SECRET, 100)

    assert parse_token(str(token)) == token
