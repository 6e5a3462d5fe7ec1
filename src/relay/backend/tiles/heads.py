"""What attention's tiles know of one head in the paged KV cache. `kernels.slots` says how it lies."""

from collections.abc import Iterator
from typing import NamedTuple

from relay.backend.interface import PAGE_SLOTS
from relay.backend.tiles.compiler import F32, I32, Code, Value

VALUES, KEYS = 0, 1
VECTOR_BYTES = 4 * PAGE_SLOTS


class Head(NamedTuple):
    number_bytes: int  # Four for floats. Smaller numbers are integers.
    width: int
    value_width: int  # Only the start of a latent head's values is summed.
    queries: int
    lanes: int  # Of sums, for each query, that fit in the registers.
    start: Value
    page_bytes: Value
    table: Value

    @property
    def is_whole(self) -> bool:
        return self.number_bytes < 4

    @property
    def word(self) -> Value:
        return I32 if self.is_whole else F32

    @property
    def in_word(self) -> int:
        return 4 // self.number_bytes

    @property
    def part_bytes(self) -> int:
        return VECTOR_BYTES * (self.width // self.in_word + self.is_whole)

    def part(self, code: Code, page: Value, part: int) -> Value:
        in_page = code.step(code.pointer(self.start), part * self.part_bytes)
        return code.step(in_page, code.read_index(code.pointer(self.table), page), self.page_bytes)

    def stripes(self, code: Code) -> Iterator[tuple[Value, int]]:
        """The first and the count of some columns of values, whose sums fit in the registers.

        Yields once within a loop over the stripes of full width, and once for any columns that are left.
        """
        whole = self.value_width // self.lanes * self.lanes
        for start, stop in ((0, whole), (whole, self.value_width)):
            if columns := min(self.lanes, stop - start):
                with code.loop(start, stop, columns) as first:
                    yield first, columns
