"""Every time by which a front and a coordinator judge each other, with the relations between them."""

from dataclasses import dataclass

from relay.options import ApiOptions, ServingOptions


@dataclass(frozen=True, slots=True)
class FrontTiming:
    # A coordinator that is silent this long is left for another.
    silent_s: float = ServingOptions.suspect_after_s
    # A stream that no coordinator takes for this long ends with an error.
    stall_s: float = ServingOptions.stall_s
    notice_s: float = ApiOptions.shutdown_delay_s  # A front that stops fails only /health, for this long.

    standing_s: float = 0.2  # Between a coordinator's heartbeats...
    hello_s: float = 0.35  # ...and between a front's.
    tell_s: float = 0.5  # Between a front's counts of what each client has been sent.
    lag_s: float = 1.0  # A coordinator that does worse than another for this long is left for it.
    dial_s: float = 2.0  # A coordinator that has not answered by then is not counted on.
    leave_s: float = (
        2.0  # A stream leaves a cell that is down or full, after at least this long with no token.
    )
    redial_s: float = 5.0  # Beyond `silent_s`. A new connection is then quicker than TCP's retransmission.
    forget_s: float = 10.0  # A coordinator frees the streams of a front that is silent this long.
    hold_s: float = 15.0  # After a coordinator's loss, new requests wait this long for one to be ready.
    idle_s: float = 30.0  # A front that has had no stream for this long drops its links to most cells.

    def __post_init__(self) -> None:
        # Coordinators hear of a ring's repair at different moments, which must not count as lagging.
        assert 2 * max(self.standing_s, self.hello_s) < self.lag_s < self.dial_s < self.redial_s
        assert self.redial_s < self.forget_s < self.hold_s < self.idle_s
        assert self.lag_s < self.leave_s < self.hold_s
