"""Measures the round trip to each site, for the planner to order cities by."""

import asyncio
import random
from contextlib import suppress
from itertools import islice

from relay.cluster.plan import MAX_SITES, Member, Peer
from relay.control import wire
from relay.control.host import Host
from relay.control.links import Links
from relay.transport.backoff import Backoff
from relay.worker.coordinators import Coordinators

# Workers start together and keep each other busy, so where pings are quick we take the least of many.
_MIN_PINGS, _MAX_PINGS, _ENOUGH_MS = 3, 50, 200.0
_WAIT_S = 3.0
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 4.0, 80.0  # Before a site that did not answer is tried again.


async def survey(membership: Coordinators, outdated: asyncio.Event) -> None:
    """Look for new sites ever more seldom, and whenever `outdated` is set. Never returns."""
    me, backoff = membership.member, Backoff(_FIRST_PAUSE_S, _LONGEST_PAUSE_S)
    round_trips_ms: dict[str, float] = {}
    while True:
        outdated.clear()
        workers = random.sample(membership.workers, len(membership.workers))
        new = {peer.site: peer for peer in workers if peer.site not in (me.peer.site, *round_trips_ms)}
        found = await asyncio.gather(*(_round_trip_ms(membership.host, me, peer) for peer in new.values()))
        round_trips_ms |= {site: ms for site, ms in zip(new, found, strict=True) if ms is not None}
        membership.publish(round_trips_ms=dict(islice(round_trips_ms.items(), MAX_SITES)))
        with suppress(TimeoutError):
            async with asyncio.timeout(backoff.draw_s()):
                await outdated.wait()


async def _round_trip_ms(host: Host, me: Member, peer: Peer) -> float | None:
    echoes: asyncio.Queue[float] = asyncio.Queue()

    def on_message(_: Peer, message: wire.Message) -> None:
        if isinstance(message, wire.Ping):
            echoes.put_nowait((host.now_s() - message.sent_s) * 1000)

    links = Links(host, me, on_message, datagrams=False)
    links.keep({peer: None})
    timings = []
    try:
        with suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_S):
                for _ in range(_MAX_PINGS):  # The first also pays for connecting.
                    links.send(peer, wire.Ping(host.now_s()))
                    timings.append(await echoes.get())
                    if len(timings) >= _MIN_PINGS and sum(timings[1:]) >= _ENOUGH_MS:
                        break
    finally:
        links.keep({})
    return round(min(timings), 1) if len(timings) > 1 else None
