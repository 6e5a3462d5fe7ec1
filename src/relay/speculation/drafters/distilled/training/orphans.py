"""A helper process must not go on computing, or holding layers, after `relay distill` has been killed."""

import multiprocessing
import os
import threading


def end_with_parent() -> None:
    parent = multiprocessing.parent_process()
    assert parent

    def watch() -> None:
        parent.join()
        os._exit(1)

    threading.Thread(target=watch, daemon=True).start()
