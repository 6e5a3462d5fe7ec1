"""What the frozen model has to say about a lesson, as gradients on the heads."""

import torch
from torch import Tensor

from relay.backend import tensors
from relay.model.checkpoint import Checkpoint
from relay.speculation.distill.agreement import replace_by_gradient
from relay.speculation.distill.lessons import ROWS, Lesson
from relay.speculation.distill.network import Network
from relay.speculation.distill.parts import normed

TEMPERATURES = 0.7, 1.5  # Cooler distributions teach little, and hotter ones are noise.
LESSON_VOCABULARY = 4096
LATE_ROWS = 64  # The late head is small, and needs no more of a lesson.
BLOCK_ROWS = 32  # Their logits stay in the processor's cache.


def training_dtype() -> torch.dtype:
    """Where the processor lacks it, bfloat16 is many times slower than single precision."""
    return torch.bfloat16 if torch.cpu.get_capabilities().get("avx512_bf16") else torch.float32


class Teacher:
    def __init__(self, checkpoint: Checkpoint, token_counts: Tensor) -> None:
        self._dtype, self._popularity = training_dtype(), token_counts + 0.5
        self._embedding = normed(torch.tensor(tensors.embedding(checkpoint)))
        self._matrix = torch.tensor(tensors.output_matrix(checkpoint) * tensors.output_gains(checkpoint)).to(
            self._dtype
        )

    def teach(self, network: Network, lesson: Lesson, temperature: float) -> float:
        """Add to the network's gradients, and return the early head's mean agreement with the model."""
        sharpness = 1 / min(max(temperature, TEMPERATURES[0]), TEMPERATURES[1])
        late_rows = torch.randint(ROWS, (LATE_ROWS,))
        with torch.autocast("cpu", torch.bfloat16, enabled=self._dtype == torch.bfloat16):
            early, boosts, late = network(lesson, self._embedding, late_rows)
        drafted = torch.cat([early * network.early.chooser.gain, late * network.late.chooser.gain])
        drafted, boosts = (drafted * sharpness).to(self._dtype), (boosts * sharpness).to(self._dtype)
        with torch.no_grad():
            true = (lesson.final[lesson.start :] * sharpness).to(self._dtype)
            *gradients, agreement = self._compare(lesson, torch.cat([true, true[late_rows]]), drafted, boosts)
        torch.autograd.backward([drafted, boosts], gradients)
        return float(agreement)

    def _compare(self, lesson: Lesson, true: Tensor, drafted: Tensor, boosts: Tensor) -> tuple[Tensor, ...]:
        """The gradients of `drafted` and `boosts`, and the agreement."""
        matrix, hinted = self._vocabulary(lesson)
        wanted, logits, rows = true @ matrix.T, drafted @ matrix.T, torch.arange(ROWS)
        logits[rows, hinted] += boosts
        blocks = map(_compare_block, torch.split(logits, BLOCK_ROWS), torch.split(wanted, BLOCK_ROWS))
        agreement = torch.cat(list(blocks))[:ROWS].mean()
        return logits @ matrix, logits[rows, hinted], agreement

    def _vocabulary(self, lesson: Lesson) -> tuple[Tensor, Tensor]:
        """The matrix's rows for the lesson's tokens and a draw of the others; the hints' places in them."""
        if len(self._matrix) <= LESSON_VOCABULARY:
            return self._matrix, lesson.hinted
        priority = self._popularity / torch.empty_like(self._popularity).exponential_()
        priority[lesson.tokens[-LESSON_VOCABULARY // 2 :]] = priority[lesson.hinted] = torch.inf
        tokens = priority.topk(LESSON_VOCABULARY).indices.sort().values
        return self._matrix[tokens], torch.searchsorted(tokens, lesson.hinted)


def _compare_block(logits: Tensor, wanted: Tensor) -> Tensor:
    """Overwrite `logits` with the loss's gradient, sparing autograd the work. Returns the agreements."""
    drafted, true = logits.softmax(1, torch.float32), wanted.softmax(1, torch.float32)
    agreements = replace_by_gradient(drafted.numpy(), true.numpy())
    logits.copy_(drafted)
    return torch.from_numpy(agreements)
