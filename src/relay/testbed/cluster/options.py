"""What can be asked of `relay up`, for the command and for Python callers alike."""

from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Self

from typer import Option

from relay.options import ApiOptions, Model, Profile, Rings, ServingOptions, Threads, arguments
from relay.testbed.profile import DEFAULT_PROFILE


@dataclass(frozen=True, kw_only=True)
class ClusterOptions(ServingOptions):
    """What a local cluster is made of. `relay up`, `bench` and `chaos` all take these."""

    profile: Profile = DEFAULT_PROFILE
    model: Model = None
    rings: Rings = 1
    spares: Annotated[int, Option(min=0, help="Idle workers in each city.")] = 1
    stages: Annotated[int | None, Option(help="Of each ring.", show_default="one in each city")] = None
    gateways: Annotated[int, Option(min=1, help="Each has a member of etcd. Later ones take free ports.")] = 1
    threads: Threads = None


@dataclass(frozen=True, kw_only=True)
class Options(ApiOptions, ClusterOptions):
    """Each field is the flag of that name; None leaves the choice to whoever uses it."""

    port: Annotated[
        int | None,
        Option(min=0, max=65535, help="The first gateway's; 0 takes a free one.", show_default="8000"),
    ] = None
    node_port: Annotated[
        int | None,
        Option(min=1, max=65535, help="Nodes use the first free ports from here.", show_default="at random"),
    ] = None
    state_dir: Annotated[Path | None, Option(help="For logs, keys and etcd.", show_default=".relay/PORT")] = (
        None
    )
    # Puts gateways and etcd's members in other cities. There is no gain to measure, and no journal entry. It
    # is 0 because each adds processes. Raise it to test the loss of the first city.
    distant_gateways: Annotated[
        int, Option(min=0, help="Later cities with a gateway too, and so with a member of etcd.")
    ] = 0
    # Real packets, as `relay bench --packets` has, which says what they show. Unset because it needs root,
    # and namespaces that are already made. Set it to test loss or congestion. See journal/link-emulator.md.
    wan: Annotated[
        str | None, Option(help="Run each city in the network namespace WAN-CITY, with no emulated links.")
    ] = None

    @classmethod
    def of(cls, cluster: ClusterOptions) -> Self:
        return cls(**vars(cluster))

    def arguments(self) -> list[str]:
        return arguments(self)
