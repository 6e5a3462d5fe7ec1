"""The short way from a stream's tokens to its client's socket, for a run of events that hold only text.

With a thousand streams, every object that an event touches is a miss of the processor's cache. So a run has
all that it needs in one, and the choice *catches up* later: its text depends only on its tokens, however they
are grouped. See journal/front-costs.md.

What must always hold: a run takes tokens only if their event has gone to the socket, and until `catch_up`
nothing of its choice is read but `committed_tokens`.
"""

from codecs import utf_8_decode

from relay.front.monitoring.request_metrics import ChoiceTimer
from relay.front.reply.choice import Choice
from relay.front.reply.replies import encode
from relay.front.reply.send_buffer import SendBuffer
from relay.gateway.interface import Progress

# A front that is behind has many for each stream, and would fall further behind if they went the long way.
MAX_EVENT_TOKENS = 256


class TextRun:
    __slots__ = (
        "_buffer",
        "_bytes_of",
        "_choice",
        "_room",
        "_stop_tokens",
        "_taken",
        "_template",
        "_timer",
        "_unfinished",
    )

    def __init__(self, choice: Choice, template: bytes, buffer: SendBuffer, timer: ChoiceTimer) -> None:
        """The choice must be `is_bare`, and `template` be its `Reply.text_template`."""
        self._choice, self._template, self._buffer, self._timer = choice, template, buffer, timer
        self._bytes_of, self._stop_tokens, self._room, self._unfinished = choice.output.outlook()
        self._taken: list[int] = []

    def write(self, progress: Progress) -> bool:
        """False, having taken none, if the tokens might end the choice or their event would have to wait."""
        count = len(tokens := progress.tokens)
        if count > self._room or count > MAX_EVENT_TOKENS or progress.steered:
            return False
        if not self._stop_tokens.isdisjoint(tokens):
            return False
        encoded = self._unfinished + b"".join(map(self._bytes_of, tokens))
        text, used = utf_8_decode(encoded, "replace", False)
        buffer, event = self._buffer, self._template % {b"text": encode(text), b"tokens": encode(tokens)}
        if not buffer.put_if_clear(event, self._choice.index, count):
            return False
        self._unfinished = encoded[used:]
        self._room -= count
        self._taken += tokens
        self._choice.committed_tokens += count
        self._timer.go_on(count, buffer.put_s)
        return True

    def catch_up(self) -> None:
        tokens, self._taken = self._taken, []
        self._choice.committed_tokens -= len(tokens)
        text = self._choice.take_if_text(Progress(tokens, (), ()))
        assert text is not None
