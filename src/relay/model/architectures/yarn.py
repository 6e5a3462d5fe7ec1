"""YaRN, as a divisor for each rotary frequency and a gain on the scores. Kernels know nothing of it."""

import math
from decimal import Context, Decimal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from relay.model.architectures.architecture import Fields
from relay.model.config import Config, Factor, Rope, Size
from relay.model.errors import unsupported

# Like llama.cpp, we pass over `yarn_attn_factor`: its converter writes two different things there.
GGUF_NAMES = {"original_context_length": "original_max_position_embeddings"}


class _Yarn(Struct):
    factor: Factor
    original_max_position_embeddings: Size
    beta_fast: Factor = 32
    beta_slow: Factor = 1
    truncate: bool = True
    attention_factor: Factor | None = None
    mscale: float = 0
    mscale_all_dim: float = 0


def with_yarn(config: Config, scaling: Fields) -> Config:
    """If it is the kind of `scaling`, which is that of `config.json`, or GGUF's `rope.scaling.*`."""
    if (scaling.get("rope_type") or scaling.get("type")) != "yarn":
        return config
    fields = {GGUF_NAMES.get(name, name.removeprefix("yarn_")): x for name, x in scaling.items()}
    if "log_multiplier" in fields:
        fields["mscale"] = fields["mscale_all_dim"] = 10 * fields["log_multiplier"]
    yarn = msgspec.convert({name: x for name, x in fields.items() if x is not None}, _Yarn)
    # We can give a gain only to whole scores. DeepSeek's `mscale_all_dim` asks for just that.
    is_plain = not (yarn.mscale or config.rotary_width)
    is_whole = yarn.mscale == yarn.mscale_all_dim > 0 if config.latent else is_plain
    if not is_whole or (config.window and config.window.rope != config.rope):
        raise unsupported("YaRN on only some of a model's scores")
    gain = yarn.attention_factor or 1 + 0.1 * (yarn.mscale or 1) * _log(max(yarn.factor, 1))
    rope = Rope(config.rope.theta, _divisors(yarn, config))
    config = replace(config, rope=rope, window=config.window and replace(config.window, rope=rope))
    divisor_squared = config.score_divisor_squared or config.head_width
    return replace(config, score_divisor_squared=divisor_squared / (gain * gain * gain * gain))


def _divisors(yarn: _Yarn, config: Config) -> tuple[float, ...]:
    """Pairs that turn often within the original context are left alone. Slow ones get the whole factor."""
    width, theta = config.rotary_width or config.head_width, config.rope.theta
    turns = yarn.original_max_position_embeddings / math.tau  # Of the quickest pair.
    low, high = (width * _log(turns / x) / (2 * _log(theta)) for x in (yarn.beta_fast, yarn.beta_slow))
    if yarn.truncate:
        low, high = math.floor(low), math.ceil(high)
    low, high = max(low, 0), min(high, width - 1)
    ramp = (min(max((pair - low) / (high - low or 0.001), 0), 1) for pair in range(width // 2))
    return tuple(1 / (share / yarn.factor + 1 - share) for share in ramp)


def _log(x: float) -> float:
    """libm's differs between machines."""
    return float(Context(prec=30).ln(Decimal(x)))
