"""The emulator's process: `python -m relay.testbed.emulator TOPOLOGY.json CONTROL.sock`.

Its control socket appears only once every proxy port is listening.
"""

import asyncio
import sys
from functools import partial
from pathlib import Path

import msgspec

from relay.testbed.emulator.clock import precise_loop
from relay.testbed.emulator.network import Impairment, Network, Topology
from relay.testbed.emulator.proxy import Proxy
from relay.testbed.fault_commands import Command, FaultReply, to_line


async def _serve(topology: Topology, control_path: str) -> None:
    network = Network(topology)
    proxy = Proxy(network)
    await proxy.listen()
    server = await asyncio.start_unix_server(partial(_execute, network, proxy), control_path)
    await server.serve_forever()


async def _execute(
    network: Network, proxy: Proxy, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    command = msgspec.json.decode(await reader.readline(), type=Command)
    match command.action:
        case "cut":
            network.cut(*command.names, one_way=command.one_way)
        case "impair":
            network.impairments[command.names[0]] = Impairment(
                command.delay_ms / 1e3, command.loss_percent / 100
            )
        case "heal":
            proxy.heal(*command.names)
        case "reset":
            for name in command.names:
                proxy.reset(name)
    writer.write(to_line(FaultReply()))
    writer.close()


if __name__ == "__main__":
    topology_path, control_path = sys.argv[1:]
    with asyncio.Runner(loop_factory=precise_loop) as runner:
        runner.run(_serve(msgspec.json.decode(Path(topology_path).read_bytes(), type=Topology), control_path))
