"""Puts each result of a tool where a model takes it for its own call's.

Clients match a result to its call by id. Most templates show no ids, so a model goes by the order.
"""

from collections.abc import Iterator
from itertools import groupby

from relay.front.prompt.chat_template import Turn

_MISSING = "[This call has no result.]"


def beside_their_calls(turns: list[Turn]) -> Iterator[Turn]:
    """A result that could be taken for another call's is the user's, under its tool's name."""
    earlier: dict[str, str] = {}
    latest: list[str] = []  # The ids of the last calls that were made.
    for replies, others in _exchanges(turns):
        calls = [call for turn in replies for call in turn.get("tool_calls", ())]
        names = {call["id"]: call["function"]["name"] for call in calls}
        latest = [*names] or latest
        results = {at: key for at, turn in enumerate(others) if (key := turn.get("tool_call_id"))}
        uses_ids = not names.keys().isdisjoint(results.values())
        for at, key in results.items():
            if key not in names and latest != [key] and (key in earlier or uses_ids):
                whose = f"An earlier call of {earlier[key]}" if key in earlier else "An earlier call"
                others[at] = {"role": "user", "content": f"{whose} returned: " + others[at]["content"]}
        earlier |= names
        yield from _gathered(replies, others, [*names]) if len(names) == len(calls) else replies + others


def _exchanges(turns: list[Turn]) -> Iterator[tuple[list[Turn], list[Turn]]]:
    """Each run of the assistant's turns, with all up to the next."""
    replies: list[Turn] = []
    others: list[Turn] = []
    for turn in turns:
        if turn["role"] == "assistant" and others:
            yield replies, others
            replies, others = [], []
        (replies if turn["role"] == "assistant" else others).append(turn)
    yield replies, others


def _gathered(replies: list[Turn], others: list[Turn], ids: list[str]) -> list[Turn]:
    results: dict[str, list[Turn]] = {each: [] for each in ids}
    has_user_spoken = is_parted = False
    for turn in others:
        has_user_spoken |= turn["role"] == "user"
        if turn["role"] == "tool":
            if turn.get("tool_call_id") not in results:
                return replies + others
            results[turn["tool_call_id"]].append(turn)
            is_parted |= has_user_spoken
    last = max((at for at, each in enumerate(ids) if results[each]), default=0)
    missing = [each for each in ids[:last] if not results[each]]
    if not (is_parted or missing or sum("tool_calls" in turn for turn in replies) > 1):
        return replies + others
    results |= {each: [{"role": "tool", "tool_call_id": each, "content": _MISSING}] for each in missing}
    gathered = []
    for reply in replies:
        gathered += [reply, *(each for call in reply.get("tool_calls", ()) for each in results[call["id"]])]
    return gathered + [turn for turn in others if turn["role"] != "tool"]


def in_order_of_calls(turns: list[Turn]) -> Iterator[Turn]:
    """Those that are `beside_their_calls` already. A note among them keeps its place."""
    places: dict[str, int] = {}
    for has_results, run in groupby(turns, lambda turn: turn["role"] in ("tool", "system")):
        together = list(run)
        results = [turn for turn in together if turn["role"] == "tool"]
        if not has_results:
            ids = [call["id"] for turn in together for call in turn.get("tool_calls", ())]
            places = {each: at for at, each in enumerate(ids)} if len(set(ids)) == len(ids) else {}
        elif all(turn.get("tool_call_id") in places for turn in results):
            results.sort(key=lambda turn: places[turn["tool_call_id"]])
        in_order = iter(results)
        yield from (next(in_order) if turn["role"] == "tool" else turn for turn in together)
