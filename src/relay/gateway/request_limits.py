"""The limits on a request. A front tells its client of them, and a coordinator holds the front to them."""

from typing import Annotated

from pydantic import Field

# For one tenant, on each ring. Twice what a ring of the toy is meant to hold.
MAX_OPEN_CHOICES = 2048
MAX_OPEN_PROMPT_TOKENS = 2**21

MAX_CHOICES = 64  # For one request, over all its prompts.
MAX_BIASED_TOKENS = 1024
MAX_NAME_CHARS = 256

MAX_PROMPT_LOGPROBS = 2**16  # For one prompt, top logprobs included. They reach the gateway in one message.


Temperature = Annotated[float, Field(ge=0, le=100)]
Probability = Annotated[float, Field(ge=0, le=1)]
TopK = Annotated[int, Field(ge=-1, lt=2**31)]
RepetitionPenalty = Annotated[float, Field(ge=0.01, le=100)]
Penalty = Annotated[float, Field(ge=-2, le=2)]
