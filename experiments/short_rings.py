"""How near the planner comes to the shortest rings, on drawn layouts of cities and machines.

python -m experiments.short_rings [LAYOUTS]
"""

import statistics
import sys

from tests.control.layouts import Layout, best_ms, mean_trip_ms, planned


def main(layouts: int = 300) -> None:
    print("joins, --rings: all trips over the best's; share within 1.1; worst excess; moves a ring")
    for one_by_one in (False, True):
        for fills_all in (False, True):
            found = []
            for seed in range(layouts):
                layout = Layout.drawn(seed)
                cluster, moves = planned(layout, one_by_one=one_by_one, fills_all=fills_all)
                best = best_ms(layout, cluster.rings)
                found.append((mean_trip_ms(layout, cluster), best, moves / cluster.rings))
            trips, bests, moved = zip(*found, strict=True)
            print(
                f"{'one by one' if one_by_one else 'together'}, {'the most' if fills_all else 'unset'}:",
                f"{sum(trips) / (sum(bests) or 1):.3f};",
                f"{statistics.mean(trip <= 1.1 * best + 1e-6 for trip, best, _ in found):.1%};",
                f"{max(trip - best for trip, best, _ in found):.0f} ms; {statistics.mean(moved):.1f}",
            )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
