"""The distillation loss on one example, and its gradients.

Scoring every token would take most of the time. So an example scores its own tokens and a sample of the
others, each weighted by how unlikely it was to be drawn (priority sampling), which leaves the sums unbiased.
"""

import torch
from torch import Tensor

from relay.speculation.drafters.distilled.training.agreement import replace_by_gradient
from relay.speculation.drafters.distilled.training.examples import Example
from relay.speculation.drafters.distilled.training.network import TorchDrafter
from relay.speculation.drafters.distilled.training.samples import ROWS

TEMPERATURES = 0.7, 1.5  # Cooler distributions teach little, and hotter ones are noise.
SCORED_TOKENS, SCORED_SHARE = 1024, 1 / 8  # At least this many, and this share of the readout.
BLOCK_ROWS = 64  # Their logits stay in the processor's cache.


def training_dtype() -> torch.dtype:
    """Where the processor lacks it, bfloat16 is many times slower than single precision."""
    return torch.bfloat16 if torch.cpu.get_capabilities().get("avx512_bf16") else torch.float32


class Loss:
    def __init__(self, matrix: Tensor, gains: Tensor, frequencies: Tensor) -> None:
        """The model's LM head and its norm's gains. Tokens outside the readout have no frequency."""
        self._matrix = matrix
        self._gains = gains
        self._frequencies = frequencies
        self._dtype = training_dtype()
        self._scored = max(SCORED_TOKENS, int(SCORED_SHARE * frequencies.count_nonzero()))

    def backward(self, network: TorchDrafter, example: Example) -> float:
        """Add to the network's gradients, and return its mean agreement with the model."""
        sharpness = 1 / min(max(example.temperature, TEMPERATURES[0]), TEMPERATURES[1])
        with torch.autocast("cpu", torch.bfloat16, enabled=self._dtype == torch.bfloat16):
            expected, boosts = network(example)
        gains = self._gains * sharpness
        expected, boosts = (expected * gains).to(self._dtype), (boosts * sharpness).to(self._dtype)
        with torch.no_grad():
            tokens, log_weights = self._draw_tokens(example)
            matrix = self._matrix[tokens]
            hints = (torch.arange(ROWS), torch.searchsorted(tokens, example.hinted))
            matrix, log_weights = matrix.to(self._dtype), log_weights.to(self._dtype)
            wanted = torch.addmm(log_weights, (example.final * gains).to(self._dtype), matrix.T)
            logits = torch.addmm(log_weights, expected, matrix.T)
            logits[hints] += boosts
            blocks = map(_compare_block, torch.split(logits, BLOCK_ROWS), torch.split(wanted, BLOCK_ROWS))
            agreement = torch.cat(list(blocks))[example.studied].mean().nan_to_num()
            logits[~example.studied] = 0
        torch.autograd.backward([expected, boosts], [logits @ matrix, logits[hints]])
        return float(agreement)

    def _draw_tokens(self, example: Example) -> tuple[Tensor, Tensor]:
        """In order, with the logarithm of how many tokens each stands for."""
        frequencies = self._frequencies.clone()
        frequencies[example.tokens] = frequencies[example.hinted] = torch.inf
        count = max(self._scored, 2 * int(frequencies.isinf().sum()) // SCORED_TOKENS * SCORED_TOKENS)
        if count >= len(frequencies):
            return torch.arange(len(frequencies)), torch.zeros(len(frequencies))
        priorities, tokens = (frequencies / torch.rand_like(frequencies)).topk(count + 1)
        tokens = tokens[:-1].sort().values
        return tokens, (priorities[-1] / frequencies[tokens]).nan_to_num(1).clamp(min=1).log()


def _compare_block(logits: Tensor, wanted: Tensor) -> Tensor:
    """Overwrite `logits` with the loss's gradient, sparing autograd the work. Returns the agreements."""
    drafted, true = logits.softmax(1, torch.float32), wanted.softmax(1, torch.float32)
    agreements = replace_by_gradient(drafted.numpy(), true.numpy())
    logits.copy_(drafted)
    return torch.from_numpy(agreements)
