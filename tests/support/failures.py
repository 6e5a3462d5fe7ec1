"""Ends a failed run with what explains it: the ends of the nodes' logs, and then each failed assertion."""

import tempfile
import time
from collections.abc import Generator, Iterator
from contextlib import suppress
from pathlib import Path

import pytest

from relay.testbed.cluster.local import LocalCluster, kept_logs_prefix

MAX_FAILURES, MAX_LOGS, LOG_LINES, ERROR_LINES, LINE_CHARS = 5, 16, 8, 25, 240
LOGS = "nodes' logs"

_BEGAN_S = pytest.StashKey[float]()


def pytest_runtest_protocol(item: pytest.Item) -> None:
    item.stash[_BEGAN_S] = time.time()


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, pytest.TestReport, pytest.TestReport]:
    report = yield
    if report.failed:
        report.user_properties.append((LOGS, "\n".join(_ends_of_logs(item))))
    return report


def _ends_of_logs(item: pytest.Function) -> Iterator[str]:
    """Of those that were written during the test, the latest last."""
    folders = [
        item.config._tmp_path_factory.getbasetemp(),  # Of this process alone.
        *Path(tempfile.gettempdir()).glob(f"{kept_logs_prefix()}*"),
        *(each.state_dir for each in (item.funcargs or {}).values() if isinstance(each, LocalCluster)),
    ]
    written_s = {}
    for folder in folders:
        with suppress(OSError):  # Nodes may still be deleting files.
            written_s |= {log: log.stat().st_mtime for log in folder.rglob("*.log")}
    for log in sorted(written_s, key=written_s.__getitem__)[-MAX_LOGS:]:
        with suppress(OSError):
            if written_s[log] >= item.stash[_BEGAN_S] - 1:  # A file's time is coarser than the clock.
                yield f"--- {log}\n{_end_of(log.read_text(errors='replace').splitlines(), LOG_LINES)}"


def _end_of(lines: list[str], count: int) -> str:
    return "\n".join(line[:LINE_CHARS] for line in lines[-count:])


def pytest_unconfigure(config: pytest.Config) -> None:
    """After pytest's own summary, since a CI service may show only the end of the output."""
    if terminal := config.pluginmanager.get_plugin("terminalreporter"):
        failed = [*terminal.stats.get("failed", ()), *terminal.stats.get("error", ())][:MAX_FAILURES]
        for report in failed:
            if logs := dict(getattr(report, "user_properties", ())).get(LOGS):
                terminal.write_sep("=", f"{LOGS} of {report.nodeid}")
                terminal.write_line(logs)
        for report in failed:
            blamed = [line for line in report.longreprtext.splitlines() if line.startswith((">", "E "))]
            terminal.write_sep("=", f"FAILED {report.nodeid}")
            terminal.write_line(_end_of(blamed or report.longreprtext.splitlines(), ERROR_LINES))
