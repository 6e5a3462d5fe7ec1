"""Estimates a message's size in bytes without encoding it, so that queues and frames can be bounded.

Counting rows is not enough: a row is 512 bytes for the toy and 32 times that for a 70B model, and a window of
one row may bring a long prompt's page keys, its text and a grammar.
"""

from relay.backend.interface import Sampling
from relay.ring.messages import Batch, Lookup, Submit
from relay.store.copies import Pages

# The limit on a step's committed rows. Drafts may add 60%, taps as much again, and a header a few megabytes.
# The sum must fit in a frame of 32 MiB.
MAX_STEP_BYTES = 8 * 2**20
BATCH_BYTES = 768  # With no rows, on its last hop: mostly the stages' loads.

_TOKEN_BYTES, _KEY_BYTES, _BIAS_BYTES = 5, 18, 15
_BOXED_TOKEN_BYTES, _BOXED_KEY_BYTES = 40, 64  # In a Python tuple.
_MESSAGE_BYTES = 512


def header_bytes(sampling: Sampling, text_tokens: int, keys: int) -> int:
    settings = _BIAS_BYTES * len(sampling.logit_bias) + _TOKEN_BYTES * len(sampling.stop_tokens)
    grammar = sampling.grammar.size_bytes if sampling.grammar else 0
    return settings + grammar + _TOKEN_BYTES * text_tokens + _KEY_BYTES * keys


def message_bytes(message: object) -> int:
    match message:
        case Batch():
            headers = ((w.header, len(w.keys)) for w in message.windows if w.header)
            extra = sum(header_bytes(each.sampling, len(each.text), keys) for each, keys in headers)
            extra += _KEY_BYTES * sum(len(fetch.keys) for fetch in message.fetches)
            extra += sum(_KEY_BYTES * len(e.keys) + _TOKEN_BYTES * len(e.moved) for e in message.endings)
            return _MESSAGE_BYTES + len(message.states) + extra + sum([len(w.taps) for w in message.windows])
        case Lookup():
            return _MESSAGE_BYTES + _BOXED_KEY_BYTES * len(message.keys)
        case Pages():
            return _MESSAGE_BYTES + len(message.contents)
        case Submit(job=job):
            tokens = len(job.prompt) + len(job.prediction) + len(message.committed)
            return _MESSAGE_BYTES + _BOXED_TOKEN_BYTES * tokens + header_bytes(job.sampling, 0, 0)
    return _MESSAGE_BYTES
