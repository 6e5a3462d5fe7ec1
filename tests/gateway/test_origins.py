"""The accounts say under which KV cache an answer began."""

import asyncio

from msgspec.structs import replace

from relay.gateway.accounts.origins import Origins
from relay.gateway.protocol.details import tenants_digest
from tests.gateway.billing import gateways, report_of, save


def test_only_requests_with_the_same_limit_count_and_of_those_the_one_with_most_room(tmp_path, monkeypatch):
    monkeypatch.setattr("relay.gateway.accounts.origins.PATIENCE_S", 600)

    async def sizes() -> list[int | None]:
        async with gateways(tmp_path, 1) as cluster:
            for number, (max_tokens, size) in enumerate([(1, 0), (500, 64), (500, 256), (99, 64), (99, 0)]):
                (line,) = (report := report_of(f"s{number}")).lines
                line = replace(line, detail=replace(line.detail, max_tokens=max_tokens, began_under=size))
                await save(cluster.cores[0], replace(report, lines=(line,)))
            origins, digest = (
                Origins(cluster.folders[0], cluster.cores[0].book),
                tenants_digest("digest", "acme"),
            )
            return [await origins.began_under(digest, each) for each in (1, 500, 99, 7)]

    assert asyncio.run(sizes()) == [0, 256, 0, None]
