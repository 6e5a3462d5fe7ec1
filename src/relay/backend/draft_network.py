"""A trained drafter's forward pass, on the backend's ordinary layers. See `relay.model.draft_model`.

A sibling's row needs only its token. A head's row also needs the *state* of the row before: the served
model's, by way of `state_of`, or else the head's own output there, which predicts it.
"""

import numpy as np

from relay.backend.interface import Floats, Ints, Rows
from relay.backend.kernels.rowwise import rms_norm
from relay.backend.layers import LayerRange
from relay.backend.matrix import Matrix
from relay.backend.shortlist import Shortlist
from relay.backend.tensors import Table, embedding_scale, output_gains, read_floats, read_rows
from relay.backend.tiles.compiler import FOR_DRAFTS
from relay.model import draft_model as names
from relay.model.checkpoint import Checkpoint, CheckpointError
from relay.model.config import EMBEDDING, OUTPUT_NORM
from relay.model.draft_model import DraftModel
from relay.model.stored import TOKEN_IDS


class DraftNetwork:
    """A sibling's. The heads' extend it."""

    is_head = False

    def __init__(self, draft: DraftModel, served: Checkpoint, capacity_slots: int) -> None:
        self._draft, own = draft, draft.checkpoint
        layers = range(own.config.layers)
        self.layers = LayerRange(own, layers, capacity_slots, has_ends=False, processor=FOR_DRAFTS)
        embedder = own if EMBEDDING in own.tensors else served
        self._embedding = Table(embedder, EMBEDDING, embedding_scale(embedder))
        self._last_token = embedder.tensors[EMBEDDING].shape[0] - 1  # The served model may have a few more.
        self.shortlist = _shortlist(draft, served)
        norms = (name for name in own.tensors if "norm" in name)
        self._gains = {name: read_floats(own, name) for name in norms}

    def state_of(self, tapped: Floats) -> Floats:
        """From the tapped layers' outputs, as `[row, tap, column]` in the layers' order."""
        raise NotImplementedError

    def run(self, rows: Rows, tokens: Ints, before: Floats) -> Floats:
        """The rows' own states."""
        return self.layers.run(rows, self._embed(tokens))

    def for_readout(self, states: Floats) -> Floats:
        return states if self._draft.norms_output else self._norm(states, OUTPUT_NORM)

    def _embed(self, tokens: Ints) -> Floats:
        return self._embedding[np.minimum(tokens, self._last_token)]

    def _norm(self, x: Floats, gains: str) -> Floats:
        normed = np.array(x, np.float32, order="C")
        rms_norm(normed, self._gains[gains], self._draft.checkpoint.config.norm_epsilon, normed)
        return normed

    def _project(self, matrix: Matrix, x: Floats) -> Floats:
        out = np.empty((len(x), self.layers.width), np.float32)
        matrix.multiply(x, out)
        return out


class MtpNetwork(DraftNetwork):
    """A state is what the output matrix takes. The token and the state are mixed before the layer."""

    is_head = True

    def __init__(self, draft: DraftModel, served: Checkpoint, capacity_slots: int) -> None:
        super().__init__(draft, served, capacity_slots)
        self._fuse, self._gains["served"] = (
            Matrix.load(draft.checkpoint, names.MTP_FUSE),
            output_gains(served),
        )

    def state_of(self, tapped: Floats) -> Floats:
        return self._norm(tapped[:, 0], "served")

    def run(self, rows: Rows, tokens: Ints, before: Floats) -> Floats:
        pair = self._norm(self._embed(tokens), names.MTP_TOKEN_NORM), self._norm(before, names.MTP_STATE_NORM)
        return self._norm(self.layers.run(rows, self._project(self._fuse, np.hstack(pair))), OUTPUT_NORM)


class Eagle3Network(DraftNetwork):
    """A state is a mix of the tapped layers' outputs. The token enters only through the layer's attention."""

    is_head = True

    def __init__(self, draft: DraftModel, served: Checkpoint, capacity_slots: int) -> None:
        super().__init__(draft, served, capacity_slots)
        self._fuse = Matrix.load(draft.checkpoint, names.FUSE)
        self._order = np.unique(draft.taps, return_inverse=True)[1]

    def state_of(self, tapped: Floats) -> Floats:
        taps = ((tapped[:, tap], names.TAP_NORM.format(place)) for place, tap in enumerate(self._order))
        joined = np.hstack([self._norm(x, gains) if gains in self._gains else x for x, gains in taps])
        has_norm = names.FUSE_NORM in self._gains
        return self._project(self._fuse, self._norm(joined, names.FUSE_NORM) if has_norm else joined)

    def run(self, rows: Rows, tokens: Ints, before: Floats) -> Floats:
        pair = self._norm(self._embed(tokens), "blk.0.attn_norm.weight"), self._norm(before, names.STATE_NORM)
        states = self.layers.run(rows, pair[1] if self._draft.norms_residual else before, np.hstack(pair))
        return self._norm(states, OUTPUT_NORM) if self._draft.norms_output else states


def load_network(draft: DraftModel, served: Checkpoint, capacity_slots: int) -> DraftNetwork:
    """Raises CheckpointError."""
    kinds = {None: DraftNetwork, "mtp": MtpNetwork, "eagle3": Eagle3Network}
    return kinds[draft.checkpoint.config.head](draft, served, capacity_slots)


def _shortlist(draft: DraftModel, served: Checkpoint) -> Shortlist:
    own, name, vocabulary = draft.checkpoint, draft.checkpoint.config.output_name, served.config.vocabulary
    if TOKEN_IDS not in own.tensors:
        return Shortlist.of(own if name in own.tensors else served, vocabulary, processor=FOR_DRAFTS)
    ids = np.frombuffer(own.read(TOKEN_IDS), np.int64)
    ids = ids + np.arange(len(ids)) * draft.ids_are_offsets
    if not ((ids >= 0) & (ids < vocabulary)).all():
        raise CheckpointError(f"{own.name} drafts tokens that {served.name} lacks")
    kind, rows = own.tensors[name].kind, read_rows(own, name)
    return Shortlist(kind, rows, vocabulary, ids.astype(np.int32), is_fixed=True, processor=FOR_DRAFTS)
