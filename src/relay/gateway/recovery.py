"""Where a stream goes when its ring is lost, and when. No I/O.

It goes at once to a ring that has its pages. Otherwise it must be prefilled again, and among many rings it
waits at the gateway until one is ready for it. After a lost city the rings come back one by one, and the
first would otherwise be given every stream. After a lost stage, all the other rings would stutter at once.
"""

import math
from collections.abc import Sequence

from relay.control.heartbeat import BEAT_S
from relay.gateway.cluster_health import ClusterHealth
from relay.gateway.placements import Placements
from relay.gateway.record import Record
from relay.gateway.ring_health import RingHealth

MAX_BACKLOG_S = 1.5  # A ring with more prefill waiting than this is not ready for a lost stream...
LEAST_DUTY = 0.6  # ...but still spends this share of its time on them, or a flood would keep them out.
ALIKE_S = 0.1  # Rings whose waits differ by less take turns, or every gateway would choose the same one.
# *Bystanders* are rings that lost nothing. If at most the first share of the cluster was lost, they spend
# only the second share of their time on recovery, to spare their own streams.
SMALL_LOSS, BYSTANDERS_DUTY = 1 / 8, 1 / 4


class Recovery:
    def __init__(self, health: ClusterHealth, placements: Placements, longest_wait_s: float) -> None:
        self._health, self._placements, self._longest_wait_s = health, placements, longest_wait_s
        self._none_ready_until_s = self._bystanders_rest_until_s = -math.inf

    def must_wait(self, record: Record, now_s: float) -> bool:
        """Whether `choose` has just found no ring ready, so that asking again is pointless."""
        return now_s < self._none_ready_until_s and self._may_wait(record, now_s)

    def choose(self, record: Record, usable: Sequence[RingHealth], now_s: float) -> RingHealth | None:
        """The ring to place the stream on now, or None if it should wait."""
        if holder := next((ring for ring in self._holders(record) if ring in usable), None):
            return holder
        if not self._may_wait(record, now_s):
            return self._soonest(record, usable)
        waiting_share = len(self._placements.waiting) / len(self._placements.records)
        lost_share = max(waiting_share, 1 / len(self._health.rings))
        bystanders = [
            ring for ring in usable if lost_share <= SMALL_LOSS and ring.began_s < record.advanced_s
        ]
        resting = bystanders if now_s < self._bystanders_rest_until_s else []
        ready = [ring for ring in usable if ring not in resting and self._is_ready(ring, now_s)]
        if not ready:
            self._none_ready_until_s = now_s + BEAT_S / 4
            return None
        ring, rows = self._soonest(record, ready), len(record.job.prompt) + len(record.tokens)
        work_s = self._health.gateways * rows * ring.candidate().row_s  # Each gateway does as we do.
        ring.recovery_due_s = now_s + work_s / LEAST_DUTY
        if ring in bystanders:
            self._bystanders_rest_until_s = now_s + work_s / (BYSTANDERS_DUTY * len(bystanders))
        return ring

    def _is_ready(self, ring: RingHealth, now_s: float) -> bool:
        return now_s >= ring.recovery_due_s or ring.recovery_wait_s(self._health.gateways) <= MAX_BACKLOG_S

    def _may_wait(self, record: Record, now_s: float) -> bool:
        """With one ring or two, no better is worth waiting for."""
        if len(self._health.rings) <= 2 or now_s - record.advanced_s > self._longest_wait_s:
            return False
        return not any(ring.can_resume for ring in self._holders(record))

    def _holders(self, record: Record) -> list[RingHealth]:
        """The rings that have its pages."""
        last = None if record.ring is None else self._health.rings.get(record.ring)
        rings = (last, self._health.twin_of(last)) if last else ()
        return [ring for ring in rings if ring and ring.holds_pages]

    def _soonest(self, record: Record, rings: Sequence[RingHealth]) -> RingHealth:
        roomy = [ring for ring in rings if ring.candidate().has_room(record.job)] or rings
        waits_s = {ring: ring.recovery_wait_s(self._health.gateways) for ring in roomy}
        soon_s = min(waits_s.values()) + ALIKE_S
        alike = [ring for ring in roomy if waits_s[ring] <= soon_s]
        return alike[record.job.sampling.seed % len(alike)]
