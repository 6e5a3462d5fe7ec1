# A drafter learns from the model's chats with itself

**`relay distill` now has a chat model write both sides of its conversations,** with tool calls and their results among them. It reports its hit rate on first answers to questions that it has not studied.

**The problem.** It learned from continuations of Python's library, and reported 0.70 on more of the same. On chat it hit 0.31, where retrieval hits 0.23.
