"""YaRN, as a divisor for each rotary frequency, and a gain. Kernels know nothing of it.

It applies to every layer that rotates, so an architecture with a RoPE for each kind of layer must refuse it.
"""

import math
from decimal import Context, Decimal

from msgspec import Struct
from msgspec.structs import replace

from relay.model.architectures.architecture import ROPE, Fields, rope_type
from relay.model.config import MAX_SIZE, Config, Factor, Rope, Size
from relay.model.entries import typed
from relay.model.errors import unsupported

GGUF_NAMES = {
    "factor": "factor",
    "original_max_position_embeddings": "original_context_length",
    "beta_fast": "yarn_beta_fast",
    "beta_slow": "yarn_beta_slow",
    "truncate": "yarn_truncate",
}
FLOAT32_TOLERANCE = 1e-6


class _Yarn(Struct):
    factor: Factor
    original_max_position_embeddings: Size
    beta_fast: Factor = 32
    beta_slow: Factor = 1
    truncate: bool = True
    attention_factor: Factor | None = None  # The gain itself.
    attn_factor: Factor = 1  # vLLM's, which multiplies the usual gain.
    mscale: float = 0
    mscale_all_dim: float = 0

    @property
    def usual_gain(self) -> float:
        return 1 + 0.1 * (self.mscale or 1) * _log(max(self.factor, 1))


def with_folders_yarn(config: Config, fields: Fields) -> Config:
    """If `config.json` asks for it."""
    if rope_type(fields) != "yarn":
        return config
    given = {name: fields.get(ROPE + name) for name in _Yarn.__struct_fields__}
    given["truncate"] = fields.get(f"{ROPE}truncate", True) or False  # `transformers` takes a null for false.
    return _with_yarn(config, _parsed(given, config))


def with_gguf_yarn(config: Config, fields: Fields) -> Config:
    """If the file asks for it."""
    if fields.get("rope.scaling.type") != "yarn":
        return config
    given = {name: fields.get(f"rope.scaling.{theirs}") for name, theirs in GGUF_NAMES.items()}
    if multiplier := fields.get("rope.scaling.yarn_log_multiplier"):
        given["mscale"] = given["mscale_all_dim"] = 10 * multiplier
    yarn = _parsed(given, config)
    # llama.cpp's converter writes either of two things here. We can tell which only if it is the usual
    # gain, or cancels that.
    either = fields.get("rope.scaling.yarn_attn_factor", usual := yarn.usual_gain)
    if math.isclose(either, usual, rel_tol=FLOAT32_TOLERANCE):
        return _with_yarn(config, yarn)
    if math.isclose(either * usual, 1, rel_tol=FLOAT32_TOLERANCE):
        return _with_yarn(config, replace(yarn, attention_factor=1))
    raise unsupported(f"a yarn_attn_factor of {either:g}, which may be a gain or a multiple of one,")


def _parsed(given: Fields, config: Config) -> _Yarn:
    """With no original context, `transformers` and llama.cpp both take the stated one."""
    fields = {name: value for name, value in given.items() if value is not None}
    yarn: _Yarn = typed("rope_scaling", {"original_max_position_embeddings": config.context} | fields, _Yarn)
    return yarn


def _with_yarn(config: Config, yarn: _Yarn) -> Config:
    # DeepSeek's `mscale_all_dim` gives the gain to whole scores. Other models' goes to what is rotated.
    is_whole = yarn.mscale == yarn.mscale_all_dim > 0 and not yarn.attention_factor and yarn.attn_factor == 1
    if not is_whole if config.latent else yarn.mscale:
        raise unsupported("YaRN with such an mscale")
    if yarn.attention_factor and yarn.attn_factor != 1:
        raise unsupported("YaRN with both an attention_factor and an attn_factor")
    gain = yarn.attention_factor or yarn.usual_gain * yarn.attn_factor
    rope = Rope(config.rope.theta, _divisors(yarn, config))
    config = replace(config, rope=rope, window=config.window and replace(config.window, rope=rope))
    # Models' makers advise adding YaRN's fields, and leaving the stated context as it was.
    stretched = min(int(yarn.factor * yarn.original_max_position_embeddings), MAX_SIZE)
    if stretched > config.context:
        config = replace(config, context=stretched, stated_context=config.context)
    if (config.rotary_width or config.unrotated_layers) and not config.latent:
        return replace(config, rotary_gain=gain)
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
