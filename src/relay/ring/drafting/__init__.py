"""Speculation as the scheduler sees it, and the guards that keep it from slowing streams down.

`tree_speculator` drafts. `speculation_budget` pauses it when it costs more time than it has saved, and
`slowdown_guard` protects the slowest streams. The trees and drafters are in `relay.speculation`.
"""
