"""Judges records against PROMISES.md. It reads nothing else, and starts nothing.

    python judge.py RECORD...

Exits 1 if a promise is broken, and else 2 if a scenario did not finish or did not test what it meant to.
"""

import collections
import itertools
import json
import re
import statistics
import sys
from dataclasses import dataclass
from pathlib import Path

import jsonschema_rs

import bills
from replies import WITH_IDS, Choice, Reading, opening, parts_of, readings

PROMISES = dict(re.findall(r"^\| (P\d+) \| (.*?) \|", Path(__file__).with_name("PROMISES.md").read_text(), re.M))
CITIES = "sydney", "melbourne", "perth", "brisbane"

# For each kind of fault: the promise and its seconds, for the first stream that is back and for the longest gap.
BOUNDS = {
    "stage": (("P41", 2.5), ("P42", 2.5)),
    "stage, no partner": (("P41", 3), ("P42", 12)),
    "handover": (None, ("P93", 1.5)),
    "second fault": (None, ("P43", 22)),
    "hang": (None, ("P44", 22)),
    "ring": (None, ("P48", 20)),
    "etcd": (None, ("P49", 1.2)),
    "twin": (None, ("P50", 1.0)),
    "twin, hampered": (None, ("P51", 1.2)),
    "twin, restarted": (None, ("P52", 1.0)),
    "flap": (None, ("P53", 2.5)),
    "outage": (None, ("P54", 1.5)),  # More than the outage itself.
    "city": (("P55", 3), ("P55", 15)),
    "both twins": (None, ("P58", 22)),
    "flood": (None, ("P74", 3.5)),
    "flood, no partner": (None, ("P74", 5)),  # More than RECOMPUTING times the lost rows' work.
    "attack": (None, ("P96", 1.0)),
    "no spare": (None, ("P401", 20)),
    "link": (None, ("P402", 3)),
    "address": (None, ("P403", 5)),
}
REPLACE_NOTHING = "flap", "outage", "attack", "link"
KEEP_ALIVE_S = 6.5  # One comes every 5 s. A client that fails over waits so long for it.
QUEUED_S = 26.5  # A queued stream has its 200 after 25 s, with the same allowance.
RECOMPUTING, FIRST_TOKEN_AFTER_A_LOSS_S = 1.3, 27  # P74, P75
EARLY_200_S = 25  # Under a `--max-queue-s` of this or less, no 200 is followed by `full`.
TRANSIT_S = 0.5  # A client does not see exactly when a request joins the queue, or leaves it.
STALL_SLACK_S = 2  # A client sees neither the gateway's last token nor its deadline exactly.
FIRST_TOKEN_S, OVERLOAD_GAP_S, REFUSAL_S, BACK_TO_NORMAL_S = 15, 3, 1, 20  # P69, P70, P71, P73
WEIGHT_SLACK, LIMIT_SLACK = 0.2, 1.3  # P114, P116
IN_AN_EXPONENT = re.compile(r'(?:[^"]|"(?:[^"\\]|\\.)*")*[0-9][eE][-+0-9]*')  # Such JSON ends with a tentative token.


class Verdicts:
    def __init__(self) -> None:
        self.checks: collections.Counter[str] = collections.Counter()
        self.breaches: dict[str, list[str]] = collections.defaultdict(list)
        self.untested: list[str] = []
        self.scenarios: list[str] = []  # Rows of a table, as are the next.
        self.times: list[str] = []

    @property
    def exit_status(self) -> int:
        return 1 if self.breaches else 2 if self.untested else 0


@dataclass
class Outcome:
    """What is left of a request once its contents have been judged."""

    request: dict
    attempts: list[Reading]
    true: Reading | None

    @property
    def sent(self) -> float:
        return self.attempts[0].attempt["sent"]

    @property
    def ended(self) -> float:
        return self.attempts[-1].attempt["ended"]

    @property
    def end(self) -> str:
        return self.attempts[-1].end

    @property
    def wait_s(self) -> float:
        """For its first token, or its end if it had none."""
        return next((at for each in self.attempts for at, _ in each.arrivals), self.ended) - self.sent


class Judge:
    """Of one scenario's record."""

    def __init__(self, lines: list[dict], verdicts: Verdicts) -> None:
        self.verdicts, self.lines = verdicts, collections.defaultdict(list)
        for line in lines:
            self.lines[line["kind"]].append(line)
        self.settings = {name: value for line in self.lines["scenario"] for name, value in line.items()}
        self.name, self.faults = self.settings["name"], self.lines["fault"]
        self.expected = collections.defaultdict(list)  # For each request, a line for each model.
        for line in self.lines["expected"]:
            self.expected[line["id"]].append(line)
        self.fingerprints = collections.defaultdict(set)  # Those that each model's replies carried.
        self.outcomes: list[Outcome] = []

    def check(self, promises: str | list[str], is_kept: object, evidence: str) -> bool:
        for promise in promises.split() if isinstance(promises, str) else promises:
            assert promise in PROMISES, promise
            self.verdicts.checks[promise] += 1
            if not is_kept:
                self.verdicts.breaches[promise].append(f"{self.name}: {evidence}")
        return bool(is_kept)

    def within(self, promise: str, what: str, saw: float, span: tuple[float, float], **bound: float) -> None:
        """A figure, beside how full the cores were while it was taken."""
        samples = [each for each in self.lines["cores"] if span[0] <= each["at"] <= span[1] + 1]
        busy, lag_s = (max((each[name] for each in samples), default=0) for name in ("busy", "lag_s"))
        ((side, limit),) = bound.items()
        is_kept, limit = saw <= limit if side == "at_most" else saw >= limit, f"{side.replace('_', ' ')} {limit:.4g}"
        doubt = f" (cores {busy:.0%} busy; the client lagged {lag_s:.2f} s)" * (busy > 0.9 or lag_s > 0.2)
        self.check(promise, is_kept, f"{what}: {saw:.4g}, for {limit}{doubt}")
        figure = f"{saw:.4g}" if is_kept else f"**{saw:.4g}**"
        self.verdicts.times.append(f"| {self.name} | {promise} | {what} | {figure} | {limit} | {busy:.0%} |")

    def untested(self, why: str) -> None:
        self.verdicts.untested.append(f"{self.name}: {why}")

    def judge(self) -> None:
        self.outcomes = [self.request(each) for each in self.lines["request"]]
        for fault in self.faults:
            self.fault(fault)
        for fact in self.lines["fact"]:
            self.fact(fact)
        if self.lines["phase"]:
            self.overload()
        self.conversations()
        self.models_are_told_apart()
        for reading in self.lines["usage"]:
            for is_right, evidence in bills.compare(reading, self.outcomes, self.faults):
                self.check(self.settings.get("usage_promises", "P113"), is_right, evidence)
        for spans in self.lines["speed"]:
            self.speed(spans)
        for span in self.lines["weights"]:
            self.weights(span)
        for span in self.lines["limits"]:
            self.limits(span)
        for profile in self.settings.get("profiles", ()):
            self.on_over_off(profile)
        if not self.lines["end"] or self.lines["end"][0]["problem"]:
            self.untested(self.lines["end"][0]["problem"] if self.lines["end"] else "its record has no end")
        ends = collections.Counter(each.end for each in self.outcomes)
        attempts = [attempt for each in self.outcomes for attempt in each.attempts]
        tokens = sum(count_tokens(each.attempts[-1]) for each in self.outcomes)
        errors, resumed = (
            sum(a.end == "error" for a in attempts),
            sum(bool(a.attempt["resume"] and a.attempt["status"] == 200) for a in attempts),
        )
        busy = statistics.median([each["busy"] for each in self.lines["cores"]] or [0])
        faults = sum(each.get("count", 1) for each in self.faults)
        counts = len(self.outcomes), ends["complete"], ends["refused"], ends["hung up"], errors, resumed, tokens
        cells = self.name, self.settings["seed"], *(f"{each:,}" for each in counts), faults, f"{busy:.0%}"
        self.verdicts.scenarios.append(f"| {' | '.join(map(str, cells))} |")

    def faults_during(self, attempt: dict) -> list[dict]:
        return [each for each in self.faults if each["at"] <= attempt["ended"] and attempt["sent"] <= each["until"]]

    def were_others_served(self, attempt: dict) -> bool:
        """While this one waited."""
        others = (each for each in self.lines["request"] if any(overlap(attempt, other) for other in each["attempts"]))
        times = (at for each in others for reading in readings(each) for at, _ in reading.arrivals)
        return any(attempt["sent"] < at < attempt["ended"] for at in times)

    # Each request.

    def request(self, request: dict) -> Outcome:
        name = f"request {request['id']} ({request['path']})"
        truths = {line.get("model"): self.true_reading(request, line) for line in self.expected[request["id"]]}
        true = self.one_model(name, request, truths) if len(truths) > 1 else next(iter(truths.values()), None)
        outcome = Outcome(request, [], true)
        for reading in readings(request):
            outcome.attempts.append(reading)
            self.ending(name, request, reading)
            if reading.end == "error":
                self.error(name, request, reading, true)
            if "schema" in request:
                self.trials(name, request, reading)
            if reading.choices and true:
                self.contents(name, request, reading, true)
            elif reading.end == "complete":
                self.untested(f"{name} has nothing to be compared with")
        failed_as_due = outcome.attempts[-1:] if true and true.is_invalid and outcome.attempts[-1].is_invalid else []
        if true and true.is_invalid:
            self.check("P1", outcome.end != "complete", f"{name} was completed, and an idle server calls it invalid")
            self.check("P109", "free" not in request, f"{name} is invalid, though its free answer was valid")
        if request["retries"] or outcome.end not in ("refused", "unreachable"):
            met_fault = any(self.faults_during(each.attempt) for each in outcome.attempts)
            is_done = outcome.end in ("complete", "hung up") or (outcome.end == "error" and not request["retries"])
            is_done |= bool(failed_as_due)
            self.check("P4" if met_fault else "P3", is_done, f"{name} never finished: its end was '{outcome.end}'")
        if request.get("is_stock"):
            why = outcome.attempts[-1].error or outcome.attempts[-1].attempt.get("why")
            is_served = [each.end for each in outcome.attempts] in (["complete"], ["hung up"])
            is_served |= outcome.attempts == failed_as_due
            is_served |= outcome.end == "refused" and self.had_no_ring(outcome)
            promises = self.settings.get("stock_promises", "P110")
            self.check(promises, is_served, f"{name} failed a stock client: {outcome.end}, {str(why)[:160]}")
        if promise := request.get("is_never_cut_by"):
            cut = [each for each in outcome.attempts if each.end in ("error", "silent", "broken", "gave up")]
            cut = [each for each in cut if each not in failed_as_due]
            self.check(promise, not cut, f"{name} was cut: {[(each.end, str(each.error)[:160]) for each in cut]}")
        return outcome

    def had_no_ring(self, outcome: Outcome) -> bool:
        """P4 allows a refusal then."""
        name = outcome.request["body"].get("model")
        return any(
            each["name"] == name and each["at"] < outcome.ended < each["until"] for each in self.lines["no ring"]
        )

    def one_model(self, name: str, request: dict, truths: dict[str, Reading | None]) -> Reading | None:
        """All that its client holds must be one model's, and that model must have had the name as it asked."""
        *_, last = readings(request)
        fitting = [model for model, true in truths.items() if true and is_part_of(true, last)]
        self.check("P111", fitting and len(last.fingerprints) <= 1, f"{name} is the reply of no one model")
        if len(fitting) == 1:
            self.fingerprints[fitting[0]] |= last.fingerprints
            due = self.models_named(request["body"].get("model", "toy"), last.attempt)
            self.check("P90", fitting[0] in due, f"{name} was answered by {fitting[0]}, and not by {due}")
        return truths[(fitting or [*truths])[0]]

    def models_named(self, name: str, attempt: dict) -> list[str]:
        """The last that had been confirmed when it was sent, and any that was asked for before its first data."""
        changes = [each for each in self.lines["model"] if each["name"] == name]
        begun = attempt["data"][0][0] if attempt["data"] else attempt["ended"]
        confirmed = [each["model"] for each in changes if each["until"] <= attempt["sent"]]
        pending = [each["model"] for each in changes if each["at"] < begun and attempt["sent"] < each["until"]]
        return confirmed[-1:] + pending

    def models_are_told_apart(self) -> None:
        for (one, its), (other, theirs) in itertools.combinations(self.fingerprints.items(), 2):
            self.check("P111", not its & theirs, f"replies of {one} and {other} both carried {its & theirs}")
        for model in {each["model"] for each in self.lines["model"]} - {*self.fingerprints}:
            self.untested(f"no reply was plainly {model}'s")

    def true_reading(self, request: dict, line: dict) -> Reading | None:
        if "attempt" not in line:
            reading = Reading(request, {"data": [], "status": 200, "cut": None}, {})
            reading.choices[0] = Choice(line["token_ids"], line["text"], finish="length")
            reading.output_tokens = len(line["token_ids"])
            return reading
        reading = Reading(request, line["attempt"], opening(request))
        if reading.is_invalid and "schema" in request:
            for part in () if reading.is_stream else parts_of(reading.error):
                reading.choices[part["index"]] = Choice(part["committed"]["token_ids"], part["committed"]["text"])
            return reading
        is_whole = self.check(
            "P3", reading.end == "complete", f"an idle server did not finish request {request['id']}: {reading.error}"
        )
        return reading if is_whole else None

    def ending(self, name: str, request: dict, reading: Reading) -> None:
        attempt = reading.attempt
        is_excused = any(attempt["url"] in each["gateways"] for each in self.faults_during(attempt))
        if reading.end == "refused":
            is_proper = attempt["status"] in (429, 503) and (attempt["retry_after"] or "").isdigit()
            promise = "P26" if attempt["resume"] and attempt["status"] == 400 else "P30"
            self.check(
                promise,
                is_proper and (reading.error or {}).get("message"),
                f"{name} got {attempt['status']}: {reading.error}",
            )
        elif reading.end in ("broken", "unreachable"):
            promise = "P3" if reading.end == "broken" else "P6"
            self.check(promise, is_excused, f"{name} lost a gateway that was not harmed: {attempt.get('why')}")
        else:
            self.check("P3", reading.end != "silent", f"{name} ended without a word")
        if reading.is_stream and not is_excused:
            self.keep_alive(name, reading)

    def keep_alive(self, name: str, reading: Reading) -> None:
        """Clients are told how long a live gateway may leave a stream in silence."""
        attempt = reading.attempt
        answered = attempt.get("answered", attempt["ended"])
        times = [attempt["sent"], answered, *(at for at, _ in attempt["data"]), attempt["ended"]]
        first_s, *later_s = (b - a for a, b in itertools.pairwise(times))
        self.check(
            "P28",
            first_s <= QUEUED_S and max(later_s) <= KEEP_ALIVE_S,
            f"{name} had its {attempt['status']} after {first_s:.1f} s, and then a silence of {max(later_s):.1f} s",
        )

    def error(self, name: str, request: dict, reading: Reading, true: Reading | None) -> None:
        error, attempt, body = reading.error, reading.attempt, request["body"]
        code, faults = error.get("code"), self.faults_during(attempt)
        parts = parts_of(error)
        is_sound = len(parts) == body.get("n", 1) and (error.get("seed", 0) - body["seed"]) % 2**64 == 0
        self.check("P25", is_sound and error.get("message"), f"{name} has an error without its seed or choices")
        for part in parts:
            held, committed = reading.choices.get(part["index"], Choice()), part["committed"] or {}
            tokens, text, has_ids = committed.get("token_ids"), committed.get("text"), request["path"] in WITH_IDS
            is_exact = tokens is not None and text is not None
            if is_exact and reading.is_stream:
                is_exact = (not has_ids or tokens == held.tokens) and ("tools" in body or text == held.text)
            elif is_exact and true:
                whole = true.choices[part["index"]]
                is_exact = (not has_ids or begins(body, true, whole.tokens, tokens)) and (
                    "tools" in body or begins(body, true, whole.text, text)
                )
            self.check(
                "P3 P25", is_exact, f"{name}'s error does not carry what its client holds: {str(committed)[:80]}"
            )
        self.check("P98", code != "harmful", f"{name}, which is harmless, ended as harmful")
        if code == "stalled":
            may_stall = any(each.get("may_stall") for each in faults)
            self.check("P4 P46" if faults else "P29", may_stall, f"{name} stalled, though its ring could be mended")
            if request["is_plain"]:
                idle_s = attempt["ended"] - (reading.arrivals[-1][0] if reading.arrivals else attempt["sent"])
                is_due = abs(idle_s - self.settings.get("stall_s", 60)) <= STALL_SLACK_S
                self.check("P29", is_due, f"{name} ended as stalled after {idle_s:.1f} s")
        elif code == "full":  # Only one that has had no token, and has waited out the whole bound behind others.
            waited_s = attempt["ended"] - attempt["sent"]
            has_begun = attempt["resume"] or any((part["committed"] or {}).get("token_ids") for part in parts)
            is_due = not (has_begun or reading.arrivals) and waited_s >= self.settings.get("max_queue_s", 300)
            is_due = is_due and self.were_others_served(attempt)
            is_due = is_due and attempt["status"] == 200 and self.settings.get("max_queue_s", 300) > EARLY_200_S
            self.check("P6 P69", is_due, f"{name} ended as full after {waited_s:.1f} s")
        elif code == "invalid_output" and true and true.is_invalid:
            ours, theirs = ((each.get("committed") or {}).get("token_ids") for each in (error, true.error))
            self.check("P1 P14", len(parts) > 1 or ours == theirs, f"{name} became invalid at another token")
        elif code == "cache_too_small":
            held = len(error.get("committed", {}).get("token_ids", ()))
            room = min((each["room"] for each in faults if "room" in each), default=None)
            is_due = room and len(body["prompt"]) + body["max_tokens"] > room
            self.check("P6", is_due, f"{name} ended with cache_too_small after {held} tokens, though it had room")
        elif code != "harmful":
            is_due = code == "shutdown" and any(attempt["url"] in each["gateways"] for each in faults)
            self.check("P6", is_due, f"{name} ended with the error {code}: {error.get('message')}")

    def contents(self, name: str, request: dict, reading: Reading, true: Reading) -> None:
        """What the client holds must be the true reply, or its beginning."""
        body, is_whole = request["body"], reading.end == "complete"
        also = [*self.settings.get("also", ()), *["P26"] * bool(reading.attempt["resume"])]
        also += ["P2", "P6"] * bool(self.faults_during(reading.attempt))
        if reading.attempt["resume"]:
            self.check("P26", not reading.repeated_calls, f"{name} sent the calls {reading.repeated_calls} again")

        def agrees(held: list | str, whole: list | str) -> bool:
            return held == whole if is_whole else begins(body, true, whole, held)

        for index, held in reading.choices.items():
            whole = true.choices.get(index, Choice())
            at = next((i for i, (a, b) in enumerate(zip(held.tokens, whole.tokens)) if a != b), None)
            is_short = is_whole and len(held.tokens) < len(whole.tokens) and at is None
            evidence = (
                f"{name}, choice {index}, has {len(held.tokens)} of {len(whole.tokens)} tokens; first wrong at {at}"
            )
            if request["path"] in WITH_IDS and not self.check(
                ["P1", *also, *["P3"] * is_short], agrees(held.tokens, whole.tokens), evidence
            ):
                return
            if whole.text is not None:
                promises = ["P13", *also, *["P1"] * (request["path"] not in WITH_IDS)]
                self.check(
                    promises,
                    agrees(held.text, whole.text),
                    f"{name}'s text differs: {difference(held.text, whole.text)}",
                )
            if whole.logprobs:
                is_there = not is_whole or all(
                    i in held.logprobs for i in whole.logprobs if reading.is_stream or i >= reading.resumed_tokens
                )
                wrong = [
                    (i, each, whole.logprobs.get(i))
                    for i, each in held.logprobs.items()
                    if each != whole.logprobs.get(i, each if true.is_invalid else None)
                ]
                self.check(
                    ["P13", *also], is_there and not wrong, f"{name}'s log-probabilities differ: {str(wrong[:1])[:300]}"
                )
            if "tools" in body:
                ours, theirs = (
                    "".join(" ".join(call.values()) for call in each.calls.values()) for each in (held, whole)
                )
                self.check(["P14", *also], agrees(ours, theirs), f"{name}'s calls differ: {difference(ours, theirs)}")
            if is_whole:
                self.check(
                    "P13", held.finish == whole.finish, f"{name} finished with {held.finish}, not {whole.finish}"
                )
                self.check(
                    "P15", held.seed == whole.seed or request["is_plain"], f"{name}'s choice {index} has another seed"
                )
                self.form(name, request, held)
        if is_whole:
            due = true.output_tokens  # None if the stream did not ask for its usage.
            counts = reading.output_tokens, None if due is None else due + true.resumed_tokens - reading.resumed_tokens
            self.check("P13", counts[0] == counts[1], f"{name} counted {counts[0]} tokens, not {counts[1]}")
            is_seeded = all(seed is not None and (seed - body["seed"]) % 2**64 == 0 for seed in reading.seeds)
            self.check("P15", is_seeded, f"{name} carried the seeds {reading.seeds}")

    def form(self, name: str, request: dict, held: Choice) -> None:
        """What can be known with no other server's word for it."""
        body = request["body"]
        for stop in body.get("stop") or body.get("stop_sequences") or ():
            self.check("P13", stop not in held.text, f"{name} ran past its stop string {stop!r}")
        if held.finish in ("length", "incomplete", "max_tokens", "limit"):
            return
        if "pattern" in request:
            self.check("P14", re.fullmatch(request["pattern"], held.text), f"{name} breaks its grammar: {held.text!r}")
        elif "schema" in request and not body.get("stop"):
            documents = [call["arguments"] for call in held.calls.values()] if "tools" in body else [held.text]
            is_valid = documents and all(fits(request["schema"], each) for each in documents)
            self.check("P14", is_valid, f"{name} breaks its schema: {documents}")

    def trials(self, name: str, request: dict, reading: Reading) -> None:
        """No other server's word is needed for this either. `free` is the model's answer without the schema."""
        body = request["body"]
        if not (held := reading.choices.get(0)) or "tools" in body or body.get("n", 1) > 1:
            return
        if free := request.get("free"):
            if not fits(request["schema"], free):
                return self.untested(f"{name}'s free answer is not valid: {free}")
            whole, text = free.split(body["stop"][0])[0] if "stop" in body else free, held.text
            is_same = text.rstrip() == whole.rstrip() or (reading.end != "complete" and whole.startswith(text))
            self.check("P109", is_same, f"{name} has {text!r}, where the free answer was {free!r}")
        if "stop" not in body:  # Or text lags behind its tokens.
            steps = reading.steps[: -1 if held.finish else None]  # A limit may cut a trial that has passed.
            early = [held.text[:length] for length in steps if IN_AN_EXPONENT.fullmatch(held.text[:length])]
            self.check("P109", not early, f"{name} was sent a tentative token: {early[:1]}")

    # Each fault.

    def timed(self) -> list[list[float]]:
        """When each plain stream's tokens came, and when it gave up on the next."""
        attempts = (each for outcome in self.outcomes if outcome.request["is_plain"] for each in outcome.attempts)
        return [
            [at for at, _ in each.arrivals] + [each.attempt["ended"]] * (each.end in ("error", "gave up"))
            for each in attempts
            if each.arrivals
        ]

    def fault(self, fault: dict) -> None:
        at, what = fault["at"], fault["what"]
        until = fault["until"] - 1  # It ends with 2 s of calm, and the next fault's gaps begin in the last of them.
        if "is_whole" in fault:
            self.check("P6", fault["is_whole"], f"the cluster did not become whole after: {what}")
        streams = [times for times in self.timed() if times[0] < until and times[-1] > at]
        if fault.get("may_stall"):
            limit_s = self.settings.get("stall_s", 60) + STALL_SLACK_S
            self.check("P29", longest_gap(streams, at, until) <= limit_s, f"a stream outwaited --stall-s: {what}")
        if not fault["bound"]:
            return
        first, (promise, limit_s) = bounds_of(fault)
        caught = [times for times in streams if times[0] < at and times[-1] > at + 2]
        if not caught:
            return self.untested(f"no stream was in flight for: {what}")
        if first:
            back_s = min(longest_gap([times], at, at + 2) for times in caught)
            self.within(first[0], f"{what}: first stream back, s", back_s, (at, until), at_most=first[1])
        self.within(promise, f"{what}: longest gap, s", longest_gap(streams, at, until), (at, until), at_most=limit_s)
        before, after = fault["before"], fault["after"]
        if fault["bound"] in REPLACE_NOTHING:
            self.check(promise, before["generations"] == after["generations"], f"{what}: a stage was replaced")
        others = {name: node for name, node in before["nodes"].items() if name not in fault["victims"]}
        at_home = {
            name for name, node in others.items() if node["stage"] is not None and node["site"] == CITIES[node["stage"]]
        }
        ended = [name for name, node in others.items() if after["nodes"].get(name, {}).get("pid") != node["pid"]]
        deposed = [name for name in at_home - {*ended} if after["nodes"][name]["stage"] is None]
        self.check(
            "P10", not ended and not deposed, f"{what}: of the unharmed, {ended} ended and {deposed} were replaced"
        )

    def speed(self, line: dict) -> None:
        arrivals = [arrival for each in self.outcomes for attempt in each.attempts for arrival in attempt.arrivals]
        before, during = (
            sum(count for at, count in arrivals if start <= at < stop) / (stop - start)
            for start, stop in (line["before"], line["during"])
        )
        if not before:
            return self.untested(f"no token came before: {line['what']}")
        what = f"{line['what']}: share of {before:.0f} tokens a second"
        self.within(line["promise"], what, during / before, line["during"], at_least=line["at_least"])

    def fact(self, fact: dict) -> None:
        promise, what, saw = fact["promise"], fact["what"], fact["saw"]
        bound = {side: fact[side] for side in ("at_most", "at_least") if side in fact}
        if not promise:  # It shows that the scenario brought about what it meant to.
            if not saw:
                self.untested(f"{what}: {saw}")
        elif bound:
            self.within(promise, what, saw, (fact["at"] - 2, fact["at"]), **bound)
        else:
            self.check(promise, saw == fact["want"], f"{what}: {str(saw)[:200]}, not {str(fact['want'])[:200]}")

    # Whole loads.

    def overload(self) -> None:
        phases, least_tokens = self.lines["phase"], 0.9 * self.settings["tokens_per_s"]
        fault_at = min((each["at"] for each in self.faults), default=float("inf"))

        def sent_in(span: tuple[float, float], is_refused: bool = False) -> list[Outcome]:
            return [
                each
                for each in self.outcomes
                if span[0] <= each.sent < span[1] and (each.end == "refused") == is_refused
            ]

        for phase in (each for each in phases if each["multiple"] > 1):
            span, what = (phase["at"], min(phase["until"], fault_at)), f"at {phase['multiple']}x"
            served = [each for each in sent_in(span) if each.sent + each.wait_s < fault_at]
            waits_s = [each.wait_s for each in served if each.attempts[-1].arrivals]
            self.within("P69", f"{what}: first token's p99, s", p99(waits_s), span, at_most=FIRST_TOKEN_S)
            longest_s = max((each.wait_s for each in served), default=0)
            self.within(
                "P69", f"{what}: longest wait for a token or an error, s", longest_s, span, at_most=FIRST_TOKEN_S
            )
            unharmed = [[at for at in times if at < fault_at] for times in self.timed()]
            self.within("P70", f"{what}: longest gap, s", longest_gap(unharmed, *span), span, at_most=OVERLOAD_GAP_S)
            if not (refused := sent_in(span, is_refused=True)):
                self.untested(f"{what} nothing was refused")
            latest_s = max((each.wait_s for each in refused if each.ended < fault_at), default=0)
            limit_s = self.settings["max_queue_s"] + REFUSAL_S
            self.within("P69", f"{what}: the latest refusal, s", latest_s, span, at_most=limit_s)
            since = min((each.ended for each in refused), default=span[0])  # From then on it is plainly overloaded.
            arrivals = (arrival for each in self.outcomes for arrival in each.attempts[-1].arrivals)
            rate = sum(count for at, count in arrivals if since <= at < span[1]) / (span[1] - since)
            self.within("P68", f"{what}: tokens a second", rate, (since, span[1]), at_least=least_tokens)
        self.floods_are_refused([each for each in self.outcomes if each.sent + REFUSAL_S < fault_at])
        for fault in self.faults:
            waits = [each.wait_s for each in sent_in((0, phases[-1]["until"])) if each.sent + each.wait_s > fault["at"]]
            limit_s, span = max(FIRST_TOKEN_AFTER_A_LOSS_S, bounds_of(fault)[1][1]), (fault["at"], phases[-1]["until"])
            self.within("P75", f"{fault['what']}: longest first token, s", max(waits), span, at_most=limit_s)
        for each in self.outcomes:
            if each.request["body"]["user"] == "quiet" and each.sent + FIRST_TOKEN_S < fault_at:
                is_served = each.end == "complete" and each.wait_s <= FIRST_TOKEN_S
                self.check(
                    "P76",
                    is_served,
                    f"the quiet tenant's request {each.request['id']}: {each.end} ({each.wait_s:.1f} s)",
                )
        if phases[-1]["multiple"] < 1:  # Normal is as in experiments/overload: within a second of the p99 before.
            first, last = ((each["at"], each["until"]) for each in (phases[0], phases[-1]))
            limit_s = p99(each.wait_s for each in sent_in(first)) + 1
            late = [each.sent for each in sent_in(last) if each.wait_s > limit_s] + [
                each.sent for each in sent_in(last, True)
            ]
            self.within(
                "P73", "back to normal after, s", max(late, default=last[0]) - last[0], last, at_most=BACK_TO_NORMAL_S
            )

    def floods_are_refused(self, outcomes: list[Outcome]) -> None:
        """Each that comes while an older one of its tenant has waited a quarter of the bound, and still waits."""
        quarter_s, earlier = self.settings["max_queue_s"] / 4, collections.defaultdict(list)
        for each in sorted(outcomes, key=lambda each: each.sent):
            attempt, older = each.attempts[0].attempt, earlier[each.request["body"]["user"]]
            if any(sent + quarter_s + TRANSIT_S < each.sent < answered - TRANSIT_S for sent, answered in older):
                is_refused = attempt["status"] == 429 and attempt["retry_after"] and each.wait_s <= REFUSAL_S
                what = f"request {each.request['id']} of a backlogged tenant got {attempt['status']}"
                self.check("P71", is_refused, f"{what} after {each.wait_s:.1f} s")
            older.append((each.sent, attempt.get("answered", each.ended)))

    def conversations(self) -> None:
        """A turn's new tokens are those past the last turn's prompt and answer."""
        by_name = collections.defaultdict(list)
        for each in self.outcomes:
            if "conversation" in each.request and each.end == "complete":
                by_name[each.request["conversation"]].append(each)
        for name, turns in sorted(by_name.items()):
            computed = new = 0
            for last, turn in itertools.pairwise(turns):
                length = len(turn.request["body"]["prompt"])
                computed += length - turn.attempts[-1].cached_tokens
                new += length - len(last.request["body"]["prompt"]) - count_tokens(last.attempts[-1])
            what = f"conversation {name}: tokens computed for each new one"
            self.within("P112", what, computed / max(new, 1), (turns[0].sent, turns[-1].ended), at_most=1.2)

    def of_tenant(self, tenant: str) -> list[Outcome]:
        return [each for each in self.outcomes if each.request["body"]["user"] == tenant]

    def weights(self, line: dict) -> None:
        """Output for each unit of weight, of each tenant over that of the heaviest. All send the same sizes."""
        span, weights, shares = (line["at"], line["until"]), line["weights"], {}
        for tenant, weight in weights.items():
            outcomes = self.of_tenant(tenant)
            waits = [(each.sent + 1, each.sent + each.wait_s) for each in outcomes]
            if not all(any(a < at < b for a, b in waits) for at in range(*map(int, span))):
                return self.untested(f"{line['what']}: {tenant} was not always waiting")
            arrivals = (arrival for each in outcomes for attempt in each.attempts for arrival in attempt.arrivals)
            shares[tenant] = sum(count for at, count in arrivals if span[0] <= at < span[1]) / weight
        heaviest = max(weights, key=weights.get)
        for tenant in (each for each in weights if each != heaviest):
            what = f"{line['what']}: error in the ratio of weights {weights[heaviest]} and {weights[tenant]}"
            self.within("P114", what, abs(shares[heaviest] / max(shares[tenant], 1) - 1), span, at_most=WEIGHT_SLACK)

    def limits(self, line: dict) -> None:
        span, what = (line["at"], line["until"]), f"{line['what']}, {line['tenant']}"
        attempts = [attempt for each in self.of_tenant(line["tenant"]) for attempt in each.attempts]
        attempts = [each for each in attempts if span[0] <= each.attempt["sent"] < span[1]]
        served = [each for each in attempts if each.arrivals]
        if not (served and any(each.attempt["status"] == 429 for each in attempts)):
            return self.untested(f"{what}: it was not both served and refused")
        if most := line.get("max_streams"):
            lives = [(each.arrivals[0][0], each.arrivals[-1][0]) for each in served]
            peak = max(sum(a <= at < b for a, b in lives) for at, _ in lives)
            self.within("P116", f"{what}: streams at once", peak, span, at_most=LIMIT_SLACK * most)
        if rate := line.get("tokens_per_minute"):
            used = sum((each.prompt_tokens or 0) + count_tokens(each) for each in served)
            allowed = rate * (span[1] - span[0]) / 60
            self.within("P116", f"{what}: tokens", used, span, at_most=LIMIT_SLACK * allowed)

    def on_over_off(self, profile: str) -> None:
        arms = [
            [each for each in self.outcomes if each.request.get("arm") == [profile, arm]] for arm in ("off", "adaptive")
        ]
        if not all(arm and all(each.end == "complete" for each in arm) for arm in arms):
            return self.untested(f"{profile} lacks two whole runs")
        (off, off_wait_s), (on, on_wait_s) = ((speeds(arm), p99(each.wait_s for each in arm)) for arm in arms)
        span = min(each.sent for each in arms[1]), max(each.ended for each in arms[1])
        for name in off:
            self.within("P5", f"{profile}: {name}, on over off", on[name] / off[name], span, at_least=0.95)
        limit_s = max(1.25 * off_wait_s, off_wait_s + 0.25)
        self.within("P77", f"{profile}: first token's p99, s", on_wait_s, span, at_most=limit_s)


def bounds_of(fault: dict) -> tuple:
    """Its row of BOUNDS. Only where a scenario allows it does a stage's lack of a partner excuse anything."""
    bound, more_s = fault["bound"], fault.get("outage_s", 0)
    if fault.get("may_lack_partner"):
        lost = [node for name, node in fault["before"]["nodes"].items() if name in fault["victims"]]
        if any(node["stage"] is not None and node.get("pages_at") in (None, *fault["victims"]) for node in lost):
            bound, more_s = f"{bound}, no partner", RECOMPUTING * fault.get("work_s", 0)
    first, (promise, limit_s) = BOUNDS[bound]
    return first, (promise, limit_s + more_s)


def overlap(one: dict, other: dict) -> bool:
    return one["sent"] < other["ended"] and other["sent"] < one["ended"]


def begins(body: dict, true: Reading, whole: list | str, held: list | str) -> bool:
    """One invalid choice ends the others wherever they have got to, so then `held` may be the longer."""
    return starts(whole, held) or (true.is_invalid and body.get("n", 1) > 1 and starts(held, whole))


def starts(whole: list | str, part: list | str) -> bool:
    return whole[: len(part)] == part


def is_part_of(true: Reading, reading: Reading) -> bool:
    """Or all of it, if the reading is complete."""

    def parts(choice: Choice) -> tuple:
        calls = "".join(call["arguments"] for call in choice.calls.values())
        return choice.tokens, choice.text, calls, [*choice.logprobs.values()]

    return all(
        held == whole if reading.end == "complete" else starts(whole, held)
        for index, choice in reading.choices.items()
        for held, whole in zip(parts(choice), parts(true.choices[index]))
    )


def difference(held: str, whole: str) -> str:
    at = next((i for i, (a, b) in enumerate(zip(held, whole)) if a != b), min(len(held), len(whole)))
    return f"at character {at}, {held[max(at - 10, 0) : at + 25]!r} for {whole[max(at - 10, 0) : at + 25]!r}"


def fits(schema: dict, document: str) -> bool:
    try:
        return jsonschema_rs.is_valid(schema, json.loads(document))
    except ValueError:
        return False


def count_tokens(reading: Reading) -> int:
    return sum(len(choice.tokens) for choice in reading.choices.values()) or reading.output_tokens or 0


def longest_gap(streams: list[list[float]], start: float, stop: float) -> float:
    """Of those that overlap that time."""
    return max((b - a for times in streams for a, b in itertools.pairwise(times) if b > start and a < stop), default=0)


def p99(values) -> float:
    values = sorted(values)
    return values[min(int(0.99 * len(values)), len(values) - 1)] if values else 0


def speeds(arm: list[Outcome]) -> dict[str, float]:
    """A request's speed is its tokens after the first chunk, over the time from that chunk to its last."""
    streams = [each.attempts[-1].arrivals for each in arm]
    each = [sum(count for _, count in times[1:]) / (times[-1][0] - times[0][0]) for times in streams]
    total = sum(count for times in streams for _, count in times) / (
        max(o.ended for o in arm) - min(o.sent for o in arm)
    )
    return {"median": statistics.median(each), "slowest 1%": -p99(-speed for speed in each), "total": total}


def report(verdicts: Verdicts) -> str:
    def table(heads: str, rows: list[str]) -> list[str]:
        return [f"| {heads} |", "|---" * (heads.count("|") + 1) + "|", *rows, ""]

    def row(promise: str) -> str:
        checks, broken = verdicts.checks[promise], len(verdicts.breaches.get(promise, ()))
        verdict = (
            f"**BROKEN** | {broken:,} of {checks:,}" if broken else f"kept | {checks:,}" if checks else "not checked | "
        )
        return f"| {promise} | {verdict} | {PROMISES[promise][:90].rstrip()}{'…' * (len(PROMISES[promise]) > 90)} |"

    heads = (
        "scenario | seed | requests | complete | refused | hung up | errors | resumed | tokens | faults | cores busy"
    )
    lines = ["## Runs", "", *table(heads, verdicts.scenarios)]
    lines += ["## Figures", "", *table("scenario | promise | what | saw | bound | cores busy, peak", verdicts.times)]
    lines += ["## Promises", "", *table("promise | verdict | checks | in short", list(map(row, PROMISES)))]
    lines += ["## Evidence", ""] * bool(verdicts.breaches or verdicts.untested)
    for promise in (each for each in PROMISES if each in verdicts.breaches):
        found = verdicts.breaches[promise]
        lines += [f"- {promise}, {each}" for each in found[:6]] + [f"- {promise}: and {len(found) - 6} more"] * (
            len(found) > 6
        )
    lines += [f"- UNTESTED, {each}" for each in verdicts.untested[:20]]
    broken = [each for each in PROMISES if each in verdicts.breaches]
    kept, unchecked = len(verdicts.checks) - len(broken), len(PROMISES) - len(verdicts.checks)
    summary = f"{kept} kept, {unchecked} not checked, {len(broken)} BROKEN{': ' * bool(broken)}{' '.join(broken)}."
    return "\n".join([*lines, "", summary + " Not every scenario tested what it should." * bool(verdicts.untested)])


def judge_files(paths: list[Path]) -> Verdicts:
    verdicts = Verdicts()
    for path in paths:
        with open(path) as lines:
            Judge(list(map(json.loads, lines)), verdicts).judge()
    return verdicts


if __name__ == "__main__":
    print(report(found := judge_files(sys.argv[1:] or sys.exit(__doc__))))
    sys.exit(found.exit_status)
