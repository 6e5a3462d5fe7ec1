"""Each tenant's recent outputs, which prompt lookup searches too when it drafts for that tenant.

A tenant sees only its own history. Otherwise the speed of its streams would reveal what others have written.
"""

from collections import OrderedDict
from collections.abc import Sequence

import numpy as np

from relay.backend.interface import Ints

TENANT_TOKENS = 4096
MAX_TENANTS = 1024  # The one that has been quiet longest is forgotten.
_PROMPT_TOKENS = 8  # Of the end of each prompt, so that an answer's first tokens have a match too.
_NOTHING = np.zeros(0, np.int32)


class History:
    def __init__(self) -> None:
        self._texts: OrderedDict[str, Ints] = OrderedDict()

    def of(self, tenant: str) -> list[int]:
        return list(self._texts.get(tenant, _NOTHING).tolist())

    def add(self, tenant: str, text: Sequence[int], prompt_length: int) -> None:
        """Remember the output of a sequence that has ended."""
        if len(text) > prompt_length:
            latest = np.array(text[max(prompt_length - _PROMPT_TOKENS, 0) :][-TENANT_TOKENS:], np.int32)
            self._texts[tenant] = np.concatenate([self._texts.pop(tenant, _NOTHING), latest])[-TENANT_TOKENS:]
            if len(self._texts) > MAX_TENANTS:
                self._texts.popitem(last=False)
