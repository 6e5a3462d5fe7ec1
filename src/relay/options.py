"""The options that several commands share, each defined once, as a field of a group.

A command takes a whole group (`relay.cli.common.groups`), and hands it on to the processes that it starts
with `arguments`. So a new option is one new field here, and the code that reads it.
"""

import re
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Annotated, Any, Literal

from typer import BadParameter, Option

MAX_DEFAULT_THREADS = 8
MAX_DEFAULT_FRONTS = 4  # About what one core can feed.
MEMORY_SHARE = 0.8
TOKEN_HOURS = 24
NO_DRAFT_MODEL = Path("none")
EVERY_ADDRESS = ("0.0.0.0", "::")
SITE_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,39}\Z"

Model = Annotated[
    Path | None, Option(help="A Hugging Face folder, a GGUF file or a Hub id.", show_default="the toy")
]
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
        help="An EAGLE-3 or MTP head, or a small model of the same family: a path, a Hub id or `none`.",
        show_default="its own head, or a relative that is found",
    ),
]
SamplingOverride = Annotated[
    str | None, Option(help='Sampling defaults, such as {"temperature": 0.7}.', show_default="the model's")
]
# int8 runs a 16-bit model's products several times as fast, in half the memory. Off because it changes
# tokens, by about as much as Q8_0 does. Turn it on for many streams or long prompts. See journal/int8.md.
Quantize = Annotated[
    Literal["q8_0", "int8"] | None,
    Option(
        case_sensitive=False,
        help="Round weights to eight bits. int8 is the faster.",
        show_default="as stored",
    ),
]
KvCacheDtype = Annotated[
    Literal["auto", "int8"],
    Option(case_sensitive=False, help="int8 keeps keys and values in half the memory."),
]
MaxModelLen = Annotated[
    int | None, Option(min=2, help="The most tokens in a prompt and its output.", show_default="the model's")
]
Speculation = Annotated[str, Option(help="adaptive, off or fixed:N.")]
Standby = Annotated[bool, Option("--standby", help="Give each stage a standby, for a faster failover.")]
TcpOnly = Annotated[bool, Option("--tcp-only", help="Use no UDP between nodes.")]
ApiKeys = Annotated[Path | None, Option(help="A file with KEY or KEY TENANT on each line.")]
Threads = Annotated[
    int | None, Option(min=1, help="Compute threads for a worker.", show_default="by the cores")
]
# Keeps the planner from making a gateway's machine a stage, so the two do not share cores. That gain was not
# measured. Off because a small cluster needs that machine's layers. Turn it on once gateways are busy. See
# journal/many-machines.md.
NoWorker = Annotated[
    bool, Option("--no-worker", help="Run no stage on this gateway's machine, as suits a large cluster.")
]


@dataclass(frozen=True, kw_only=True)
class LiveOptions:
    """For the whole cluster. Running nodes take up a change: see `relay.control.node_config`."""

    stall_s: Annotated[float, Option(min=0, help="How long a stream waits for a ring before it fails.")] = 60
    max_queue_s: Annotated[
        float, Option(min=0, help="Refuse or end a request that waits longer than this behind others.")
    ] = 300
    # Keeps streams readable in a flood, where they otherwise slow to about 2 tokens a second. 0 because only
    # the operator knows the number, and one that the ring cannot reach leaves it nearly idle. Set it to the
    # speed that users need. See journal/fair-queue.md.
    min_stream_speed: Annotated[
        float,
        Option(min=0, max=1e6, help="Start no request while the median stream has fewer tokens a second."),
    ] = 0
    suspect_after_s: Annotated[float, Option(min=0, help="Suspect a stage after this silence.")] = 0.8


@dataclass(frozen=True, kw_only=True)
class ServingOptions(LiveOptions):
    """The same on every node. A joiner learns them from the cluster, and fetches any file that one names."""

    speculation: Speculation = "adaptive"
    # With its distilled drafter, the toy runs at 2.45 times speculation off on `steady`. Unset because one
    # that lies beside the model is found anyway. Set it if the file is elsewhere. See
    # journal/speed-history.md and journal/distilling.md.
    drafter: Drafter = None
    # A sibling makes one stream of SmolLM2-1.7B three to five times as fast. Unset because one beside the
    # model is found anyway. Set it if that is elsewhere. See journal/default-drafter.md and journal/heads.md.
    draft_model: DraftModel = None
    draft_choice: Annotated[Literal["found", "declined"] | None, Option(hidden=True)] = None  # For the nodes.
    # A twin for every ring cuts the gap after a lost stage from about 2 s to about 1 s. Off because each ring
    # must have room for both's streams, and `relay serve` makes a twin of a lone ring's spares by itself.
    # Turn it on for several rings that must not stall for 2 s. See journal/partners.md.
    standby: Standby = False
    # Nodes send no UDP. It has no measured gain, and links fall back to TCP by themselves. Off because TCP is
    # slow under loss: 3.6 tokens a second at 1%, against 13.9. Turn it on where UDP is forbidden. See
    # journal/lossy-links.md.
    tcp_only: TcpOnly = False
    # Leaves memory to other programs, and gains no speed. Unset because every page more may spare a prefill.
    # Set it if workers share a machine. See journal/prefix-cache.md.
    kv_cache_tokens: Annotated[
        int | None,
        Option(
            min=8192,
            help="The most that a ring's KV cache keeps in memory.",
            show_default="what fits; less under `relay up`",
        ),
    ] = None
    kv_disk_gb: Annotated[
        float, Option(min=0, max=1e6, help="Disk for stored KV cache pages, on each machine. 0 stores none.")
    ] = 20
    max_model_len: MaxModelLen = None
    # A BF16 model gets over twice the rows a second, in half the memory. Unset because it changes tokens: 1
    # of 192 greedy ones of SmolLM2-1.7B. Set it unless you need the stored weights' own tokens. See
    # journal/kernels-at-the-limit.md.
    quantize: Quantize = None
    # `int8` halves the KV cache, and the time that attention takes. Off because it changes tokens, by a KL
    # under 0.001. Turn it on for many streams or long prompts. See journal/int8-kv-cache.md.
    kv_cache_dtype: KvCacheDtype = "auto"
    override_generation_config: SamplingOverride = None
    served_model_name: Annotated[
        str | None,
        Option(help="What clients call the model. Separate several with commas.", show_default="its file's"),
    ] = None
    chat_template: Annotated[
        Path | None, Option(help="A chat template, in Jinja or JSON.", show_default="the model's")
    ] = None


@dataclass(frozen=True, kw_only=True)
class ApiOptions:
    """Who may reach one machine's API, and how its front runs."""

    host: Annotated[str, Option(help="The address that the API listens on.")] = "127.0.0.1"
    # Keys keep strangers out, and name tenants in a way that cannot be forged. There is no gain to measure.
    # Unset because loopback needs none, and beyond it keys are made for you. Set it to choose your own, or if
    # people share the machine. See journal/hostile-callers.md.
    api_keys: ApiKeys = None
    # Lets web pages call the API. There is no gain to measure. Unset because a browser is on loopback too, so
    # any site could use a gateway that has no keys. Name your own page's origin if it calls Relay directly.
    # See journal/hostile-callers.md.
    allowed_origins: Annotated[
        str | None, Option(help="Web origins that may call the API (CORS), with commas between, or *.")
    ] = None
    # Spares callers from needing keys. There is no gain to measure. Off because whoever reaches the port
    # could use the model, as any tenant. Turn it on only on a private network, or behind a proxy that checks
    # callers. See journal/limits.md.
    allow_unauthenticated: Annotated[
        bool, Option("--allow-unauthenticated", help="Listen beyond loopback without API keys.")
    ] = False
    # Hides keys and prompts on their way to the gateway. Its cost was not measured. Unset because it needs a
    # certificate that clients trust. Set it beyond loopback, unless a proxy ends TLS. No journal entry weighs
    # it; journal/bugs/s2-stranger-freezes-worker.md has its bounds on handshakes.
    ssl_certfile: Annotated[Path | None, Option(help="Serve HTTPS, with this certificate.")] = None
    ssl_keyfile: Annotated[Path | None, Option(help="Its key, unless that is in the same file.")] = None
    front_processes: Annotated[
        int | None,
        Option(min=1, max=8, help="Processes that share the API's port.", show_default="1 beside a worker"),
    ] = None
    shutdown_delay_s: Annotated[
        float, Option(min=0, max=300, help="After SIGTERM, how long only /health fails, for load balancers.")
    ] = 5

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
        str | None,
        Option(
            metavar="HOST[:PORT]", help="Where other machines reach it, if any can.", show_default="found"
        ),
    ] = None
    node_port: Annotated[
        int,
        Option(min=1, max=65535, help="Other machines use the first free port from here; a gateway's, four."),
    ] = 7400
    state_dir: Annotated[
        Path | None,
        Option(help="The folder for its keys, layers and logs.", show_default="under ~/.local/state/relay"),
    ] = None


@dataclass(frozen=True, kw_only=True)
class ComputeOptions:
    """What one worker may use of its machine."""

    threads: Threads = None
    # On virtual machines whose hosts were busy, it made steps up to four times as quick. It is off because it
    # keeps every core at 100%, which uses up a CPU quota or credits. Turn it on if `vmstat` shows stolen time
    # under load. See journal/stolen-time.md.
    poll: Annotated[
        bool,
        Option("--poll", help="Let no core halt while it has streams: for a virtual machine on a busy host."),
    ] = False
    memory_gb: Annotated[
        float | None,
        Option(
            min=0,
            help="Memory for weights, KV cache and grammars.",
            show_default=f"{MEMORY_SHARE:.0%} of all",
        ),
    ] = None
    # These two pad each step to an accelerator's cost, so that the toy's figures stand for a large model's.
    # They gain no speed, and are 0 because they only slow a worker. Set them for benchmarks, as `relay up`
    # does from its profile. See the setup in journal/README.md.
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
