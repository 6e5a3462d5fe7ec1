"""A command ends at Ctrl-C, wherever that finds it."""

import subprocess
import sys

import pytest

PROGRAM = """
import signal, threading, time
from relay.system.terminal import open_terminal

class Lock:
    held = threading.Lock()
    def __enter__(self):
        self.held.acquire()
        signal.raise_signal(signal.SIGINT)
    def __exit__(self, *_):
        self.held.release()

class Finalized:
    def __del__(self):
        signal.raise_signal(signal.SIGINT)

with open_terminal():
    try:
        {}
        time.sleep(100)
        print("it went on")
    finally:
        print("locked" if Lock.held.locked() else "free")
"""


@pytest.mark.parametrize("step", ["with Lock(): time.sleep(100)", "Finalized()"])
def test_it_leaves_no_lock_held_and_is_not_swallowed(step: str) -> None:
    ended = subprocess.run([sys.executable, "-c", PROGRAM.format(step)], capture_output=True, text=True)

    assert (ended.returncode, ended.stdout, ended.stderr) == (0, "free\n", "")
