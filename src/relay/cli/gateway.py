"""`relay gateway`: a gateway's coordinator, which runs its fronts' streams on the rings."""

from pathlib import Path
from typing import Annotated

from typer import Option

from relay import options
from relay.cli.common import node_options as node
from relay.cli.common.groups import with_groups


@with_groups
def gateway(
    api: options.ApiOptions,
    name: node.Name,
    site: node.Site,
    tls_dir: node.TlsDir,
    node_config: node.NodeConfig,
    port: node.ApiPort,
    advertise: node.ApiUrl,
    listen: Annotated[str, Option(help="HOST:PORT, for fronts and workers.")],
    agent: Annotated[str, Option(help="The control server of its agent, which says whom it may answer.")],
    accounts_dir: Annotated[Path, Option(help="Where usage and the records of requests are kept.")],
    plans_file: Annotated[Path, Option(help="Where a copy of the plans is kept.")],
    proxy: node.Proxy = None,
    emulated: Annotated[str | None, Option(help="What is not real about the cluster, to show.")] = None,
    drain_s: node.DrainLimit = 600,
) -> None:
    """Talk to the rings, for this machine's front and for any other."""
    import uvloop

    from relay.accounts.open_requests import Accounts
    from relay.control.host import RealHost
    from relay.control.node_config import NodeConfigFile
    from relay.coordinator.keys.access import AgentsWord
    from relay.coordinator.keys.api_keys import ApiKeys
    from relay.coordinator.pools import GatewaySettings, Pools
    from relay.coordinator.process import run_coordinator
    from relay.coordinator.saved_plans import SavedPlans
    from relay.system import logs
    from relay.transport.tcp import split_address
    from relay.transport.tls import Credentials

    logs.configure(name)
    credentials = Credentials.load(tls_dir, name)
    host, word = (
        RealHost(credentials, [], proxy, listen_at=split_address(listen)),
        AgentsWord(agent, credentials),
    )
    settings = GatewaySettings(name, site, advertise, emulated)
    pools = Pools(host, settings, NodeConfigFile(node_config), SavedPlans(plans_file))
    accounts = Accounts(name, accounts_dir)
    uvloop.run(run_coordinator(host, pools, ApiKeys(api, port, word), word, accounts, drain_s))
