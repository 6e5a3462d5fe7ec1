"""Sockets get their limits on any build of Python."""

import subprocess
import sys

import pytest

from relay.front.http.outlet import KERNEL_UNSENT_BYTES
from relay.transport.tcp import MAX_UNSENT_BYTES

AS_ON_CONDA = """
import socket
vars(socket).pop("TCP_NOTSENT_LOWAT", None)

from relay.front.http.outlet import limit_slow_readers
from relay.transport.tcp import tune

for limit in (tune, limit_slow_readers):
    limit(sock := socket.socket())
    print(sock.getsockopt(socket.IPPROTO_TCP, 25))
"""


@pytest.mark.skipif(sys.platform != "linux", reason="The option's number is Linux's.")
def test_unsent_bytes_are_bounded_on_a_python_that_has_no_name_for_that_option() -> None:
    printed = subprocess.check_output([sys.executable, "-c", AS_ON_CONDA], text=True)

    assert list(map(int, printed.split())) == [MAX_UNSENT_BYTES, KERNEL_UNSENT_BYTES]
