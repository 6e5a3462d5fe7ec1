"""Nothing records that going back to Relay 0.5 undid a change."""

import pytest

from tests.agent.operations import Site
from tests.agent.operations import site as site
from tests.known_issues.marks import known_issue


@pytest.mark.untimed
@known_issue("W834")
@pytest.mark.parametrize("site", [1], indirect=True)
def test_a_worker_that_was_off_meanwhile_does_not_bring_the_change_back(site: Site) -> None:
    before, backup = site.serve(), site.first.back_up()
    site.do(site.first.set(kv_disk_gb=3))
    on_the_spare = site.sealed.catalog
    site.first.restore(backup)
    site.sealed, site.on_workers = site.first.roster, {}  # As 0.5 leaves the workers that are up.
    site.serve()

    site.gossip(on_the_spare)

    assert site.settle() == before
