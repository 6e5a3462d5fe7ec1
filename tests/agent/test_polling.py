"""`--poll` takes only time that nothing else wants, and only while there is work."""

import asyncio
import os

import psutil
import pytest

from relay.worker.polling import poll_while


@pytest.mark.long
@pytest.mark.untimed
@pytest.mark.skipif(not hasattr(os, "SCHED_IDLE"), reason="only Linux has that priority")
def test_each_core_has_a_loop_that_runs_only_while_there_is_work_and_ends_with_the_worker():
    async def until(condition) -> None:
        async with asyncio.timeout(120):
            while not condition():  # noqa: ASYNC110 - other processes set no event.
                await asyncio.sleep(0.05)

    async def story() -> None:
        others, work = set(psutil.Process().children()), []
        polling = asyncio.create_task(poll_while(lambda: bool(work)))
        await asyncio.sleep(0)
        loops = set(psutil.Process().children()) - others

        def all_are(status: str) -> bool:
            return all(each.status() == status for each in loops)

        await until(lambda: all(os.sched_getscheduler(each.pid) == os.SCHED_IDLE for each in loops))
        assert sorted(each.cpu_affinity() for each in loops) == [[core] for core in sorted(cores)]
        await until(lambda: all_are(psutil.STATUS_SLEEPING))
        work.append(1)
        await until(lambda: all_are(psutil.STATUS_RUNNING))
        work.clear()
        await until(lambda: all_are(psutil.STATUS_SLEEPING))
        polling.cancel()
        await until(lambda: not psutil.wait_procs(loops, timeout=0)[1])

    usual = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores := sorted(usual)[:2])
    try:
        asyncio.run(story())
    finally:
        os.sched_setaffinity(0, usual)
