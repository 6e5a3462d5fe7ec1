"""What `relay model` sends to `/admin/models`, and what it is answered."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from relay.fields import MAX_STAGES

DOWNTIME = "needs_downtime"  # The code of a refusal that `allow_downtime` would lift.

ModelName = Annotated[str, Meta(min_length=1, max_length=200)]
Place = Annotated[str, Meta(pattern=r"\A[^\x00]{1,4096}\Z")]  # A path on the gateway's machine, or a Hub id.
State = Literal["starting", "serving", "retiring", "closed", "abandoned", "refused"]


class NameModel(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    name: ModelName
    wait: bool = True  # Otherwise the answer comes once the change is recorded.


class ServeModel(NameModel, frozen=True, kw_only=True):
    model: Place
    stages: Annotated[int, Meta(ge=1, le=MAX_STAGES)] | None = None
    draft_model: Place | None = None
    chat_template: Place | None = None
    quantize: Literal["q8_0", "int8"] | None = None
    max_model_len: Annotated[int, Meta(ge=2)] | None = None
    kv_cache_dtype: Literal["auto", "int8"] = "auto"
    allow_downtime: bool = False


class PoolInfo(Struct, frozen=True):
    pool: str
    names: tuple[str, ...]
    state: State
    is_settled: bool  # Every gateway and front now gives it new requests, or none does, as the state says.
    model: str | None = None  # Its file's or folder's name. This and the next are known with its files.
    stages: int | None = None
    machines: int = 0
    detail: str | None = None  # What it waits for, or why it was abandoned.
    notes: tuple[str, ...] = ()  # What `relay serve` would have said of the model.

    @property
    def why_not_serving(self) -> str:
        why = self.detail if self.state == "abandoned" and self.detail else "a later command took its place"
        return f"the change of {self.names[0]} was given up, since {why}"
