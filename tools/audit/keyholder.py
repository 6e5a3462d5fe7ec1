"""An operator who changes API keys by command, and notes whether each gateway then answers as it should."""

import asyncio
import contextlib
import hashlib
import time

from clusters import Machine, Machines, command
from run import Run

COMMAND_S, EDIT_S = 2, 1  # P80's bounds.


class Keyholder:
    """Each key is known here by its tenant. `wanted` has the status that it should get."""

    def __init__(self, run: Run, cluster: Machines) -> None:
        self.run, self.cluster, self.wanted = run, cluster, dict.fromkeys(cluster.keys, 200) | {"nobody": 401}

    @property
    def gateways(self) -> list[Machine]:
        return [each for each in self.cluster.machines if each.url in self.cluster.urls and each.processes()]

    def invent(self, tenant: str, wanted: int) -> str:
        """Returns its line for a file."""
        self.cluster.keys[tenant], self.wanted[tenant] = f"key-{self.run.rng.getrandbits(96):024x}", wanted
        return self.lines(tenant)

    def lines(self, *tenants: str) -> str:
        return "".join(f"{self.cluster.keys[tenant]} {tenant}\n" for tenant in tenants)

    def id_of(self, tenant: str) -> str:
        return hashlib.sha256(self.cluster.keys[tenant].encode()).hexdigest()[:16]

    async def create(self, gateway: Machine, tenant: str, *flags: str) -> None:
        self.cluster.keys[tenant] = await self.cluster.admin(gateway, "keys", "create", tenant, *flags)
        self.wanted[tenant] = 200

    async def import_new(self, gateway: Machine, *tenants: str) -> None:
        (file := self.run.folder / "import.txt").write_text("".join(self.invent(each, 200) for each in tenants))
        await self.cluster.admin(gateway, "keys", "import", file)
        await self.changed("an import", tenants[-1])

    async def revoke(self, gateway: Machine, tenant: str) -> None:
        await self.cluster.admin(gateway, "keys", "revoke", self.id_of(tenant))
        self.wanted[tenant] = 401

    async def is_refused(self, gateway: Machine, *words: object) -> bool:
        """Whether the command fails, and prints no key."""
        status, said = await command(*self.cluster.on(gateway, "keys", *words))
        return status not in (0, None) and "relay-" not in said

    async def answer(self, tenant: str, gateway: Machine, limit_s: float = 3) -> int | None:
        return (await self.cluster.call("/v1/models", tenant=tenant, url=gateway.url, limit_s=limit_s))[0]

    async def wrong_answers(self, *among: Machine, **otherwise: int) -> list[str]:
        return [
            f"{gateway.folder.name} gave {status} to {tenant}"
            for gateway in among or self.gateways
            for tenant, want in (self.wanted | otherwise).items()
            if (status := await self.answer(tenant, gateway)) != want
        ]

    async def holds(self, what: str, tenant: str, want: int, limit_s: float, *among: Machine) -> None:
        """Times a change that has only now been made."""
        began = time.monotonic()

        async def on(gateway: Machine) -> None:
            while await self.answer(tenant, gateway) != want and time.monotonic() < began + 15:
                await asyncio.sleep(0.05)

        await asyncio.gather(*map(on, among or self.gateways))
        self.run.saw("P80", f"{what} holds, s", time.monotonic() - began, at_most=limit_s)

    async def changed(self, what: str, tenant: str, *among: Machine) -> None:
        await self.holds(what, tenant, self.wanted[tenant], COMMAND_S, *among)
        self.run.saw("P80", f"wrong answers after {what}", await self.wrong_answers(*among), [])

    async def unchanged(self, what: str, *among: Machine, promises=("P8", "P80")) -> None:
        await asyncio.sleep(3)  # For any harm to spread.
        wrong = await self.wrong_answers(*among)
        for promise in promises:
            self.run.saw(promise, f"wrong answers after {what}", wrong, [])

    @contextlib.asynccontextmanager
    async def trying(self, what: str, tenants: list[str], *gateways: Machine, promises=("P7", "P8", "P80")):
        """Keys that must never work are tried all the while. A gateway that is behind may only be closed."""

        async def try_them() -> None:
            while not await asyncio.sleep(0.05):
                answers.update([await self.answer(tenant, each, 0.5) for each in gateways for tenant in tenants])

        answers, trying = set(), asyncio.create_task(try_them())
        try:
            yield
        finally:
            trying.cancel()
        for promise in promises:
            self.run.saw(promise, f"answers to {' and '.join(tenants)}, {what}", sorted(answers - {None}), [401])

    def in_the_clear(self, *but: str) -> list[str]:
        """The files in the cluster's folder that hold a key, other than those whose names match these patterns."""
        secrets = [key.encode() for key in self.cluster.keys.values()]
        found = []
        for file in self.cluster.folder.rglob("*"):
            with contextlib.suppress(OSError):  # A folder, or a file that has just been replaced.
                if not any(map(file.match, but)) and any(map(file.read_bytes().__contains__, secrets)):
                    found.append(str(file.relative_to(self.cluster.folder)))
        return found
