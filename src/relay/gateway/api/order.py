"""A request once it has been understood: plain data, the same whichever dialect it came in.

A helper process makes it, and the event loop serves it.
"""

from msgspec import Struct

from relay.gateway.api.detokenizer import Ending
from relay.ring.messages import Job, Tokens


class Wording(Struct, frozen=True):
    """What the client asked of the reply's form. None of it changes a token."""

    stream: bool = False
    include_usage: bool = False
    return_token_ids: bool = False
    skip_special_tokens: bool = True


class Prompt(Struct, frozen=True):
    """One of a request's prompts, as the job of its first choice."""

    job: Job
    ending: Ending


class Order(Struct, frozen=True, tag=True):
    prompts: tuple[Prompt, ...]
    seeds: tuple[int, ...]  # Of each prompt's choices. The first is the request's, as the client wrote it.
    wording: Wording
    resumed: Tokens = ()

    @property
    def tenant(self) -> str:
        return self.prompts[0].job.tenant

    @property
    def prompt_tokens(self) -> int:
        """A prompt counts once, however many choices continue it."""
        return sum(len(prompt.job.prompt) for prompt in self.prompts)


class Answer(Struct, frozen=True, tag=True):
    """The whole reply to a request that needs no ring."""

    json: bytes
