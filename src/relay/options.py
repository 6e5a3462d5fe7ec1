"""The options that several commands share, each defined once, as a field of a group.

A command takes a whole group (`relay.cli.groups`), and hands it on to the processes that it starts with
`arguments`. So a new option is one new field here, and the code that reads it.
"""

import re
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Annotated, Any

from typer import BadParameter, Option

MAX_DEFAULT_THREADS = 8
MEMORY_SHARE = 0.8
TOKEN_HOURS = 24
EVERY_ADDRESS = ("0.0.0.0", "::")
SITE_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z"

Model = Annotated[Path | None, Option(help="A Hugging Face folder or GGUF file.", show_default="the toy")]
Profile = Annotated[str, Option(help="Delays and costs: a name, or a TOML file.")]
Rings = Annotated[int, Option(min=1, help="Copies of the model, each across the cities.")]
MostRings = Annotated[
    int | None, Option(min=1, help="The most rings to form.", show_default="all that leave a spare a site")
]
Processes = Annotated[int | None, Option(min=1, show_default="one for each core")]
Drafter = Annotated[Path | None, Option(help="A file from `relay distill`.", show_default="the model's")]
DraftModel = Annotated[
    Path | None,
    Option(
        help="An EAGLE-3 or MTP head, or a small model of the same family: a path or a Hub id.",
        show_default="the model's own MTP head",
    ),
]
SamplingOverride = Annotated[
    str | None, Option(help='Sampling defaults, such as {"temperature": 0.7}.', show_default="the model's")
]
Speculation = Annotated[str, Option(help="adaptive, off or fixed:N.")]
Standby = Annotated[bool, Option("--standby", help="Give each stage a standby, for a faster failover.")]
TcpOnly = Annotated[bool, Option("--tcp-only", help="Use no UDP between nodes.")]
ApiKeys = Annotated[Path | None, Option(help="A file with KEY or KEY TENANT on each line.")]
Threads = Annotated[
    int | None, Option(min=1, help="Compute threads for a worker.", show_default="by the cores")
]
NoWorker = Annotated[
    bool, Option("--no-worker", help="Run no stage on this gateway's machine, as suits a large cluster.")
]


@dataclass(frozen=True, kw_only=True)
class ServingOptions:
    """The same on every node. A joiner learns them from the cluster, and fetches any file that one names."""

    speculation: Speculation = "adaptive"
    drafter: Drafter = None
    draft_model: DraftModel = None
    standby: Standby = False
    tcp_only: TcpOnly = False
    stall_s: Annotated[float, Option(min=0, help="How long a stream waits for a ring before it fails.")] = 60
    max_queue_s: Annotated[
        float, Option(min=0, help="Refuse or end a request that waits longer than this behind others.")
    ] = 300
    kv_disk_gb: Annotated[
        float, Option(min=0, max=1e6, help="Disk for stored KV cache pages, on each machine. 0 stores none.")
    ] = 20
    max_model_len: Annotated[
        int | None,
        Option(min=2, help="The most tokens in a prompt and its output.", show_default="the model's"),
    ] = None
    override_generation_config: SamplingOverride = None
    suspect_after_s: Annotated[float, Option(min=0, help="Suspect a stage after this silence.")] = 0.8
    served_model_name: Annotated[
        str | None,
        Option(help="What clients call the model. Separate several with commas.", show_default="its file's"),
    ] = None
    chat_template: Annotated[
        Path | None,
        Option(exists=True, dir_okay=False, help="A Jinja chat template.", show_default="the model's"),
    ] = None


@dataclass(frozen=True, kw_only=True)
class ApiOptions:
    """Who may reach one gateway's API."""

    host: Annotated[str, Option(help="The address that the API listens on.")] = "127.0.0.1"
    api_keys: ApiKeys = None
    allowed_origins: Annotated[
        str | None, Option(help="Web origins that may call the API (CORS), with commas between, or *.")
    ] = None
    allow_unauthenticated: Annotated[
        bool, Option("--allow-unauthenticated", help="Listen beyond loopback without API keys.")
    ] = False
    ssl_certfile: Annotated[Path | None, Option(help="Serve HTTPS, with this certificate.")] = None
    ssl_keyfile: Annotated[Path | None, Option(help="Its key, unless that is in the same file.")] = None

    def url(self, port: int, host_for_everywhere: str) -> str:
        host = host_for_everywhere if self.host in EVERY_ADDRESS else self.host
        return f"{'https' if self.ssl_certfile else 'http'}://{f'[{host}]' if ':' in host else host}:{port}"


def check_site(site: str | None) -> str | None:
    if site is not None and not re.match(SITE_PATTERN, site):
        raise BadParameter(f"{site!r} cannot name a site; use up to 40 letters, digits, dots and dashes")
    return site


@dataclass(frozen=True, kw_only=True)
class NodeOptions:
    """Where one machine is."""

    site: Annotated[
        str | None,
        Option(callback=check_site, help="Its city or data centre.", show_default="its host's name"),
    ] = None
    advertise: Annotated[
        str | None, Option(help="The name or address that other machines reach it by.", show_default="found")
    ] = None
    node_port: Annotated[
        int,
        Option(
            min=1, max=65535, help="Other machines use the first free port from here; a gateway's, three."
        ),
    ] = 7400
    state_dir: Annotated[
        Path | None,
        Option(help="The folder for its keys, layers and logs.", show_default="under ~/.local/state/relay"),
    ] = None


@dataclass(frozen=True, kw_only=True)
class ComputeOptions:
    """What one worker may use of its machine."""

    threads: Threads = None
    memory_gb: Annotated[
        float | None,
        Option(
            min=0,
            help="Memory for weights, KV cache and grammars.",
            show_default=f"{MEMORY_SHARE:.0%} of all",
        ),
    ] = None
    layer_step_ms: Annotated[
        float, Option(min=0, max=1e4, help="The modelled cost of a layer, for a step.")
    ] = 0
    layer_row_us: Annotated[
        float, Option(min=0, max=1e6, help="The modelled cost of a layer, for a row.")
    ] = 0


def listed(value: str | None) -> list[str]:
    """The items of an option that has commas between them."""
    return [item.strip() for item in (value or "").split(",") if item.strip()]


def arguments(options: Any, group: Any = None) -> list[str]:
    """The flags that give another process these options, or those of them that are in `group`."""
    return flags(**{field.name: getattr(options, field.name) for field in fields(group or options)})


def flags(**values: object) -> list[str]:
    """Command-line flags. None and False are left out, True is a bare switch, and a list repeats its flag."""
    return [
        f"--{name.replace('_', '-')}" + ("" if each is True else f"={each}")
        for name, value in values.items()
        for each in (value if isinstance(value, list) else [value])
        if each is not None and each is not False
    ]
