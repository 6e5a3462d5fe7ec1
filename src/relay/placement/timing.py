"""Every time by which a node is judged, with the relations between them, and the clocks that count them.

What depends on the model and the machines is measured instead: see `Ring.timeout_s`.
"""

import math
from dataclasses import dataclass

from relay.options import LiveOptions
from relay.ring.scheduling.kv_budget import TURN_S
from relay.ring.scheduling.page_waiters import DRAIN_S, OVERDUE_S

HEARTBEAT_S = 0.1
LONGEST_BEAT_S = 2.5 * HEARTBEAT_S  # Any more between two of ours is our own lateness.
LONGEST_HICCUP_S = 0.5
# In a pool with more, messages are what fills a coordinator. So streams alone do not quicken its pings, and
# first stages gather their later tokens. See journal/fifty-thousand-streams.md.
FEW_WORKERS = 64
LEAST_QUEUE_S = 2.0  # Even an idle ring takes a moment to say that it has begun a request.


@dataclass(slots=True)
class Timing:
    """A node's parts share one, and read it each time, since `adopt` may change the first four fields."""

    suspect_s: float = LiveOptions.suspect_after_s  # A neighbour that is silent this long is reported.
    stall_s: float = LiveOptions.stall_s  # A stream that no ring serves for this long ends with an error.
    max_queue_s: float = LiveOptions.max_queue_s
    min_stream_speed: float = LiveOptions.min_stream_speed  # Tokens a second.

    ping_s: float = 0.23  # Out of step with heartbeats, and with anything that happens once a second.
    idle_ping_s: float = 1.0  # While no ring has a stream, and nothing is amiss.
    min_timeout_s: float = 0.35  # No token is overdue sooner.
    retry_s: float = 0.5  # Before a stream that a ring has turned away asks again.
    straggle_s: float = 1.0  # A stage that is slow for this long loses its ring's streams.
    first_contact_s: float = 1.5  # Extra time for a new peer, which must learn its stage and connect.
    sure_s: float = 2.0  # A ring that is silent this long has its streams hedged even on a full twin.
    confirm_s: float = 3.0  # Before anything that costs caches: giving up a ring, or replacing a straggler.
    reply_s: float = 4.0  # A request that came as the last ring failed is refused by then.
    lease_s: float = 5.0  # Also the grace for a stage that is loading, or whose lease alone has lapsed.
    distrust_s: float = 10.0  # A worker that was blamed, or has just come, gets no stage by choice.
    give_way_s: float = 12.0  # A prompt that has lost its ring lets streams go back first for this long.
    trial_s: float = 20.0  # Replacing a straggler has helped, once its ring has worked this long with none.
    regrow_s: float = 25.0  # A stream that no KV cache now holds waits this long for a larger, at most.
    headers_s: float = 25.0  # A queued stream has its 200 by then, since proxies give up after 30.
    memory_s: float = 60.0  # Blame counts against a worker for this long, when a spare is chosen.
    drain_s: float = 60.0  # Streams have this long to leave a draining ring, and a twin to get a worker back.

    def __post_init__(self) -> None:
        # An idle ring's answers are reported as much as two heartbeats apart.
        assert 2 * HEARTBEAT_S < self.ping_s < self.min_timeout_s < self.retry_s < self.straggle_s
        assert self.ping_s < self.idle_ping_s < self.first_contact_s
        # A stage that died is out of etcd before it could be trusted again.
        assert self.straggle_s < self.first_contact_s < self.confirm_s < self.lease_s < self.distrust_s
        assert self.confirm_s < self.reply_s < self.headers_s  # By then a silent ring is known to be down.
        assert self.first_contact_s < self.sure_s < self.confirm_s
        assert self.distrust_s < min(self.trial_s, self.regrow_s, self.memory_s, self.drain_s)

    def adopt(self, settings: LiveOptions) -> None:
        self.suspect_s, self.stall_s = settings.suspect_after_s, settings.stall_s
        self.max_queue_s, self.min_stream_speed = settings.max_queue_s, settings.min_stream_speed

    @property
    def unheard_s(self) -> float:
        """A gateway notices a silence at first hand before any neighbour reports it."""
        return self.suspect_s / 2

    @property
    def uneasy_s(self) -> float:
        """After such a silence, a gateway pings often and a stage speaks unasked, in time for `unheard_s`."""
        return self.suspect_s / 3

    @property
    def queue_limit_s(self) -> float:
        """A request that has been behind others for this long ends."""
        return max(self.max_queue_s, LEAST_QUEUE_S)

    @property
    def late_s(self) -> float:
        """While a request has been behind others for this long, its tenant's new ones are refused."""
        return self.queue_limit_s / 4

    @property
    def retry_after_s(self) -> float:
        """For a refusal's header. Stock clients ignore one that is much longer."""
        return min(self.late_s, self.headers_s)

    @property
    def longest_turn_s(self) -> float:
        """The most that one prompt counts for in another's wait.

        By default eight at once are served however long they are. Whoever asks for shorter waits gets them.
        """
        default_s = LiveOptions.max_queue_s
        return default_s / 8 if self.max_queue_s >= default_s else math.inf

    @property
    def start_limit_s(self) -> float:
        """The longest wait for a first token, prompts apart. It leaves a claim on pages time to succeed."""
        return 2 * max(self.max_queue_s + self.stall_s, OVERDUE_S + DRAIN_S + TURN_S)

    @property
    def gap_limit_s(self) -> float:
        """Likewise for a later token. Wanting short queues is no reason to give up on what has begun."""
        return max(self.start_limit_s, LiveOptions.max_queue_s)

    @property
    def boot_s(self) -> float:
        """How long a ring that has wholly restarted waits for its last machines. Open streams outlast it."""
        return min(self.stall_s, self.drain_s) - self.distrust_s

    @property
    def twin_grace_s(self) -> float:
        """How long a suspicion must stand where a twin has the streams. The repair precedes giving up."""
        return self.confirm_s - self.retry_s


class AwakeClock:
    """Time without our own pauses, in which the answers that we awaited were only waiting to be read.

    A loop that is busy for long with one pass reads nothing either, so the clock stops until the next `beat`.
    """

    def __init__(self) -> None:
        self._read_s = self._paused_s = self._hiccups_s = 0.0
        self._stops_s = math.inf

    def beat(self, now_s: float) -> float:
        """Call at every heartbeat, in place of `at`."""
        self._stops_s = (awake_s := self.at(now_s)) + LONGEST_BEAT_S
        return awake_s

    def at(self, now_s: float) -> float:
        if now_s - self._read_s > 1.2 * HEARTBEAT_S:
            self._paused_s += (pause_s := now_s - self._read_s - HEARTBEAT_S / 2)
            self._hiccups_s += pause_s if pause_s < LONGEST_HICCUP_S else 0
        self._read_s = now_s
        if (overrun_s := now_s - self._paused_s - self._stops_s) <= 0:
            return now_s - self._paused_s
        self._paused_s, self._hiccups_s = self._paused_s + overrun_s, self._hiccups_s + overrun_s
        return self._stops_s

    def take_hiccups_s(self) -> float:
        """What it has left out since the last call, in pauses such as any busy machine has."""
        hiccups_s, self._hiccups_s = self._hiccups_s, 0.0
        return hiccups_s


class HeartbeatTimer:
    """Counts the seconds since `hear`. Call `tick` at every heartbeat: a longer gap was our own pause."""

    def __init__(self, now_s: float, grace_s: float = 0) -> None:
        self.seconds = -grace_s
        self._counted_s = now_s

    def hear(self, now_s: float) -> None:
        self.seconds, self._counted_s = 0, now_s

    def tick(self, now_s: float) -> float:
        self.seconds += min(max(now_s - self._counted_s, 0), LONGEST_BEAT_S)
        self._counted_s = now_s
        return self.seconds
