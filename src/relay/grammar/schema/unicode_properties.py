r"""The characters of a class such as `\p{L}`.

The validator is asked, so that it agrees. Python's own tables differ from one version of Python to the next.
"""

from functools import lru_cache

import jsonschema_rs
import numpy as np

from relay.grammar.schema.characters import ALL, Ranges, all_but


@lru_cache(512)
def with_property(name: str) -> Ranges | None:
    """None if there is no such property. The first call for one takes some tens of milliseconds."""
    try:
        has_all, has_none = (jsonschema_rs.validator_for({"pattern": rf"^\{p}{{{name}}}*$"}) for p in "pP")
    except ValueError:
        return None
    found, unknown = [], [*ALL]
    while unknown:
        first, last = unknown.pop()
        text = np.arange(first, last + 1, dtype="<u4").tobytes().decode("utf-32-le")
        if has_all.is_valid(text):
            found.append((first, last))
        elif first < last and not has_none.is_valid(text):
            unknown += [(first, middle := (first + last) // 2), (middle + 1, last)]
    return all_but(all_but(found))
