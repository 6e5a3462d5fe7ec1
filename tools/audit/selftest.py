"""Shows that the judge can fail: plants one lie at a time in a true record, and expects its promise to be BROKEN.

    python selftest.py RECORD...

Each lie goes into the first record that has a place for it, and that keeps the promise without it. Those of `no-spare`,
`stages`, `fronts`, `conversations`, `trials`, `keys`, `from-04`, `replacements`, `rolling`, `usage`, `weights`,
`limits` and `forwarded` have a place for all. Exits 1 if a lie goes unnoticed, and else 2 if one had no place.
"""

import copy
import json
import math
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True

from judge import Judge, Verdicts  # noqa: E402
from replies import CHAT, COMPLETIONS, LLAMA, MESSAGES, parsed, readings  # noqa: E402


def is_plain(request: dict, _attempt: dict) -> bool:
    return request["is_plain"]


def find(lines: list[dict], end: str = "complete", where=is_plain) -> dict:
    """A streamed attempt that ended so."""
    return next(
        reading.attempt
        for request in lines
        if request["kind"] == "request" and request["body"]["stream"]
        for reading in readings(request)
        if reading.end == end
        and where(request, reading.attempt)
        and (end == "refused" or len(reading.attempt["data"]) > 6)
    )


def edit(attempt: dict, marker: str, change) -> None:
    """Changes the first event that has the marker, which is JSON without spaces."""
    piece = next(each for each in attempt["data"] if marker in each[1] and '"token_ids":[]' not in each[1])
    change(event := json.loads(piece[1]))
    piece[1] = json.dumps(event)


def replace(attempt: dict, old: str, new: str) -> None:
    piece = next(each for each in attempt["data"] if old in each[1])
    piece[1] = piece[1].replace(old, new, 1)


def tokens(change):
    return lambda lines: edit(find(lines), '"token_ids":[', lambda event: change(event["choices"][0]["token_ids"]))


def committed(change):
    return lambda lines: edit(find(lines, "error"), '"committed"', lambda event: change(event["error"]["committed"]))


def of(path: str, field: str = "seed"):
    return lambda request, _: request["path"] == path and field in request["body"]


def delta(kind: str):
    """Changes a Responses stream's first event of that kind. Its text and its calls both come as `delta`."""
    marker = f'"response.{kind}.delta"'

    def has_one(_request: dict, attempt: dict) -> bool:
        return any(marker in data for _, data in attempt["data"])

    return lambda lines: edit(
        find(lines, where=has_one), marker, lambda event: event.update(delta="x" + event["delta"])
    )


def late_200(lines: list[dict]) -> None:
    attempt = find(lines)
    attempt["sent"] = attempt["answered"] - 27


def carried(lines: list[dict]) -> dict:
    """A stock client's stream that outlived the first fault."""
    at = first(lines, "fault")["at"]
    return find(lines, where=lambda request, each: request.get("is_stock") and each["sent"] < at < each["ended"])


def refuse_a_stock_client(lines: list[dict]) -> None:
    """With a 503 that any other promise allows."""
    attempt = carried(lines)
    attempt |= {
        "status": 503,
        "retry_after": "1",
        "data": [[attempt["ended"], '{"error":{"message":"no coordinator"}}']],
    }


def cold_turn(lines: list[dict]) -> None:
    attempt = find(lines[::-1], where=lambda request, _: "conversation" in request)
    edit(attempt, '"cached_tokens"', lambda event: event["usage"]["prompt_tokens_details"].update(cached_tokens=400))


def cut_short(attempt: dict, keep_done: bool = False, cut: str | None = None) -> None:
    attempt["data"][3:] = attempt["data"][-1:] if keep_done else []
    attempt |= {"cut": cut, "url": "http://unharmed"}


def stop_early(lines: list[dict]) -> None:
    """It drops a stream's last tokens, and still says that it has finished."""
    data = find(lines)["data"]
    last = next(each for each in data if '"finish_reason":"length"' in each[1])
    event = json.loads(last[1])
    event["choices"][0] |= {"token_ids": [], "text": ""}
    last[1] = json.dumps(event)


def repeat_on_resuming(lines: list[dict]) -> None:
    attempt = find(lines, where=lambda request, attempt: request["is_plain"] and attempt["resume"])
    last = attempt["resume"]["token_ids"][-1]
    edit(attempt, '"token_ids":[', lambda event: event["choices"][0]["token_ids"].insert(0, last))


def delay(lines: list[dict], seconds: float, everyone: bool, after: str = "kill") -> None:
    """After the first such fault that has a bound."""
    at = next(each["at"] for each in lines if each["kind"] == "fault" and each["bound"] and after in each["what"])
    attempts = [
        attempt for each in lines if each["kind"] == "request" and each["is_plain"] for attempt in each["attempts"]
    ]
    caught = [each for each in attempts if each["data"] and each["data"][0][0] < at and each["ended"] > at + 2]
    for attempt in caught if everyone else caught[:1]:
        attempt["ended"] += seconds
        for piece in attempt["data"]:
            piece[0] += seconds * (piece[0] > at + 0.5)


def never_go_on(lines: list[dict]) -> None:
    at = first(lines, "fault")["at"]
    attempt = find(lines, where=lambda request, each: request["is_plain"] and each["sent"] < at < each["ended"])
    cut_short(attempt, cut="gave up")


def stall_early(lines: list[dict]) -> None:
    next(each for each in lines if "stall_s" in each)["stall_s"] += 5


def respell(lines: list[dict]) -> None:
    """The idle server agrees with the ring, and only the free answer was spelled otherwise."""
    requests = (each for each in lines if each.get("free", "").startswith("[") and "stop" not in each["body"])
    request = next(each for each in requests if [*readings(each)][-1].end == "complete")
    request["free"] = "[ " + request["free"][1:]


def send_a_trial_early(lines: list[dict]) -> None:
    """Splits a chunk after an exponent's `e`. The trial passes, so the whole answer is still right."""
    for request in lines:
        if request.get("free", "").startswith("[") and {"stop", "logprobs", "messages"}.isdisjoint(request["body"]):
            data = request["attempts"][0]["data"] if request["body"]["stream"] else []
            for index, (at, piece) in enumerate(data):
                part, *_ = (event := parsed(piece) or {}).get("choices") or [{"text": ""}]
                if (cut := part["text"].find("e") + 1) and len(part["text"]) == len(part["token_ids"]):
                    head = part | {"text": part["text"][:cut], "token_ids": part["token_ids"][:cut]}
                    tail = part | {"text": part["text"][cut:], "token_ids": part["token_ids"][cut:]}
                    halves = head | {"finish_reason": None}, tail
                    data[index : index + 1] = [[at, json.dumps(event | {"choices": [half]})] for half in halves]
                    return
    raise StopIteration


def send_a_dropped_trial(lines: list[dict]) -> None:
    attempt = find(lines, where=lambda request, _: "schema" in request and request.get("given"))
    edit(attempt, '"token_ids":[', lambda event: event["choices"][0]["token_ids"].append(69))


def other_model(from_share: float):
    """From that share of its tokens on, a stream has those that the other model would have given."""

    def plant(lines: list[dict]) -> None:
        first(lines, "model")
        attempt = find(lines, where=lambda request, each: request["is_plain"] and request["body"]["temperature"] == 1)
        request = next(each for each in lines if attempt in each.get("attempts", ()))
        (held,) = (each.choices[0].tokens for each in readings(request))
        truths = (each["token_ids"] for each in lines if each["kind"] == "expected" and each["id"] == request["id"])
        other, cut = next(each for each in truths if each != held), int(from_share * len(held))
        rewritten = iter(held[:cut] + other[cut:])
        for line in lines:  # Only the tokens give it away.
            if line["kind"] == "expected" and line["id"] == request["id"]:
                line["text"] = ""
        for piece in attempt["data"]:
            for part in (event := parsed(piece[1]) or {}).get("choices", ()):
                part |= {"text": "", "token_ids": [next(rewritten) for _ in part.get("token_ids") or ()]}
                piece[1] = json.dumps(event)

    return plant


def one_fingerprint_for_both(lines: list[dict]) -> None:
    first(lines, "model")
    for attempt in (attempt for each in lines for attempt in each.get("attempts", ())):
        for piece in attempt["data"]:
            piece[1] = re.sub(r'"system_fingerprint":"[^"]*"', '"system_fingerprint":"fp_0"', piece[1])


def only_with(kind: str, plant):
    return lambda lines: first(lines, kind) and plant(lines)


def bill(change, before_s: float | None = None, is_resumed: bool = False):
    """Changes the last usage of a tenant whose one answer was completed; if given, so long before a disk was lost."""

    def plant(lines: list[dict]) -> None:
        at = first(lines, "fault", forgets_s=10)["at"] - before_s if before_s else math.inf
        requests = [each for each in lines if each["kind"] == "request" and each["body"]["user"].startswith("u")]
        resumes = [False, True] if is_resumed else [False]
        fitting = (each for each in requests if [bool(x["resume"]) for x in each["attempts"]] == resumes)
        told = [each for each in fitting if [*readings(each)][-1].end == "complete"]
        tenant = next(each["body"]["user"] for each in told[::-1] if each["attempts"][-1]["ended"] < at)
        change(next(row for row in first(lines, "usage", is_idle=True)["rows"] if row["tenant"] == tenant))

    return plant


def add(**more: int):
    return lambda row: row.update({name: row[name] + count for name, count in more.items()})


def cut_by(promise: str):
    def plant(lines: list[dict]) -> None:
        cut_short(find(lines, where=lambda request, _: request.get("is_never_cut_by") == promise), cut="broken")

    return plant


def lower_the_limit(tenant: str, name: str):
    def plant(lines: list[dict]) -> None:
        first(lines, "limits", tenant=tenant)[name] *= 0.6

    return plant


def first(lines: list[dict], kind: str, **having: object) -> dict:
    return next(each for each in lines if each["kind"] == kind and having.items() <= each.items())


def fact(promise: str, beginning: str, saw: object):
    def plant(lines: list[dict]) -> None:
        facts = (each for each in lines if each["kind"] == "fact" and each["promise"] == promise)
        next(each for each in facts if each["what"].startswith(beginning)).update(saw=saw)

    return plant


def swap(old: str, new: str, end: str = "complete", where=is_plain):
    return lambda lines: replace(find(lines, end, where), old, new)


LIES = {
    "a wrong token": ("P1", tokens(lambda ids: ids.append(ids.pop() ^ 1))),
    "a dropped token": ("P1", tokens(list.pop)),
    "a repeated token": ("P1", tokens(lambda ids: ids.append(ids[-1]))),
    "a token repeated on resuming": ("P26", repeat_on_resuming),
    "a token repeated after a fault": ("P2", repeat_on_resuming),
    "a silent end": ("P3", lambda lines: cut_short(find(lines))),
    "[DONE] with no finish_reason": ("P3", lambda lines: cut_short(find(lines), keep_done=True)),
    "a finish_reason too soon": ("P3", stop_early),
    "a connection broken for no reason": ("P3", lambda lines: cut_short(find(lines), cut="broken")),
    "a stream that never goes on": ("P4", never_go_on),
    "a committed prefix that is too short": ("P25", committed(lambda prefix: prefix["token_ids"].pop())),
    "a committed prefix that is too long": ("P3", committed(lambda prefix: prefix["token_ids"].append(7))),
    "a wrong committed text": ("P25", committed(lambda prefix: prefix.update(text=prefix["text"] + " "))),
    "an error before --stall-s": ("P29", stall_early),
    "an innocent request called harmful": ("P98", swap('"stalled"', '"harmful"', "error")),
    "the error full before --max-queue-s": ("P69", swap('"stalled"', '"full"', "error")),
    "a good answer called invalid": ("P6", swap('"stalled"', '"invalid_output"', "error")),
    "a refusal without Retry-After": ("P30", lambda lines: find(lines, "refused").update(retry_after=None)),
    "one late stream": ("P42", lambda lines: delay(lines, 2.5, everyone=False)),
    "a slow handover": ("P93", lambda lines: delay(lines, 1.5, everyone=False, after="drain")),
    "a silence with no keep-alive": ("P28", lambda lines: delay(lines, 7, everyone=False)),
    "a stream with no 200 for 27 s": ("P28", late_200),
    "a lost coordinator that cuts a stock client off": ("P110", lambda lines: cut_short(carried(lines), cut="broken")),
    "a lost coordinator that a stock client hears of": ("P110", refuse_a_stock_client),
    "a turn that went to another ring": ("P112", cold_turn),
    "every stream a little late": ("P41", lambda lines: delay(lines, 2.5, everyone=True)),
    "wrong text for the right tokens": ("P13", swap('"text":"', '"text":"x')),
    "wrong text in Responses": ("P1", delta("output_text")),
    "wrong arguments in Responses": ("P14", delta("function_call_arguments")),
    "wrong text in Messages": ("P1", swap('a","text":"', 'a","text":"x', where=of(MESSAGES, "stop_sequences"))),
    "a wrong token from /completion": ("P1", swap('"tokens":[', '"tokens":[7,', where=of(LLAMA))),
    "a wrong log-probability": ("P13", swap('_logprobs":[-', '_logprobs":[', where=of(COMPLETIONS, "logprobs"))),
    "another id for a tool call": ("P14", swap('"call_', '"call_x', where=of(CHAT, "tools"))),
    "a valid answer in another spelling": ("P109", respell),
    "a token sent while on trial": ("P109", send_a_trial_early),
    "a token of a dropped trial": ("P109", send_a_dropped_trial),
    "another seed": ("P15", lambda lines: edit(find(lines), '"seed"', lambda event: event.update(seed=0))),
    "pages that were never freed": ("P34", lambda lines: first(lines, "fact", promise="P34").update(saw=False)),
    "a cluster that never healed": ("P6", lambda lines: first(lines, "fault").update(is_whole=False)),
    "a confirmed key that was lost": ("P8", fact("P8", "wrong answers", ["perth-1 gave 401 to t0"])),
    "a revoked key that was taken once": ("P80", fact("P80", "answers to revoked", [200, 401])),
    "a revoked key that was never tried": ("P80", fact("P80", "answers to revoked", [])),
    "a revocation that holds late": ("P80", fact("P80", "a revocation with a gateway away holds", 2.1)),
    "a command that succeeds in a minority": ("P80", fact("P80", "`create` fails", False)),
    "an operator's key that uses /admin": ("P82", fact("P82", "answers under /admin to operator", [200, 403])),
    "a deleted key that an upgrade revives": ("P115", fact("P115", "answers to deleted", [200, 401])),
    "a stream that changes model midway": ("P111", other_model(0.5)),
    "two models under one fingerprint": ("P111", one_fingerprint_for_both),
    "a reply of a model that was not serving": ("P90", other_model(0)),
    "a request refused in a change of model": ("P90", only_with("model", refuse_a_stock_client)),
    "a stream cut by an upgrade": ("P89", cut_by("P89")),
    "a request and its resume billed twice": ("P113", bill(add(requests=2), is_resumed=True)),
    "one token too many billed": ("P113", bill(add(output_tokens=1))),
    "one token too few billed": ("P113", bill(add(prompt_tokens=-1))),
    "usage lost from over 10 s before a disk": ("P113", bill(lambda row: row.update(output_tokens=0), before_s=10)),
    "a weight that counts for two thirds": ("P114", lambda lines: first(lines, "weights")["weights"].update(a=6)),
    "a stream cut by a limit": ("P114", cut_by("P114")),
    "streams past a limit": ("P116", lower_the_limit("capped", "max_streams")),
    "tokens past a limit": ("P116", lower_the_limit("metered", "tokens_per_minute")),
    "a forwarded link that carries nothing": (
        "P402",
        lambda lines: first(lines, "speed", promise="P402").update(during=(0, 15)),
    ),
    "a node that crashed unharmed": ("P10", lambda lines: first(lines, "fault", bound="stage").update(victims=[])),
}


def broken(lines: list[dict]) -> set[str]:
    Judge(lines, verdicts := Verdicts()).judge()
    return {*verdicts.breaches}


def judged(records: list[tuple[list[dict], set[str]]], promise: str, plant) -> str:
    for true, broken_anyway in records:
        if promise in broken_anyway:
            continue
        try:
            plant(lines := copy.deepcopy(true))
        except StopIteration:
            continue
        return "caught" if promise in broken(lines) else "MISSED"
    return "no place"


def main() -> int:
    records = [list(map(json.loads, Path(path).read_text().splitlines())) for path in sys.argv[1:] or sys.exit(__doc__)]
    records, outcomes = [(lines, broken(lines)) for lines in records], []
    for lie, (promise, plant) in LIES.items():
        outcomes.append(judged(records, promise, plant))
        print(f"{outcomes[-1]:10}{promise:5}{lie}", flush=True)
    print(f"The judge caught {outcomes.count('caught')} of {len(LIES)} lies.")
    return 1 if "MISSED" in outcomes else 2 if "no place" in outcomes else 0


if __name__ == "__main__":
    sys.exit(main())
