"""`relay accounts`: the process that copies and adds up a gateway's usage."""

import os
import socket
from pathlib import Path
from typing import Annotated

import uvloop
from typer import Option

from relay.agent.usage.accounts_process import AccountsProcess
from relay.agent.usage.other_gateways import CALL_S
from relay.cli.common import node_options as node
from relay.cluster.joining.client import ControlServers
from relay.system import logs
from relay.transport.tls import Credentials

NICENESS = 5  # On a full machine, etcd's heartbeats and the streams' tokens go first.


def accounts(
    name: node.Name,
    tls_dir: node.TlsDir,
    accounts_dir: Annotated[Path, Option(help="Where usage and the records of requests are kept.")],
    queue: Annotated[int, Option(help="The descriptor by which its agent calls it.")],
) -> None:
    """Keep this gateway's copies of usage, and answer for the totals."""
    logs.configure(name)
    os.nice(NICENESS)
    process = AccountsProcess(name, accounts_dir, ControlServers(Credentials(tls_dir), CALL_S))
    uvloop.run(process.run(socket.socket(fileno=queue)))
