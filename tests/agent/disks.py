"""Disks that can really lose power: ext4 on a loop device, shut down without a flush."""

import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

SIZE_BYTES = 2**30  # The image is sparse.
EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH = 0x8004587D, struct.pack("I", 2)


class Disk:
    def __init__(self, place: Path) -> None:
        self.path, self._image = place, place.with_suffix(".image")
        place.mkdir()
        with self._image.open("wb") as file:
            file.truncate(SIZE_BYTES)
        subprocess.run(["mkfs.ext4", "-q", "-m0", self._image], check=True)

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop,noinit_itable", self._image, self.path], check=True)

    def unmount(self) -> None:
        subprocess.run(["umount", "--lazy", self.path], check=True)

    def cut_power(self) -> None:
        """Every write that was not synced is lost, and every later one fails."""
        assert self.path.is_mount()
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, WITHOUT_A_FLUSH)
        finally:
            os.close(descriptor)

    def power_on(self) -> None:
        """From a copy of the image, since another test's mount namespace may keep the dead one in use."""
        self.unmount()
        subprocess.run(["cp", "--sparse=always", self._image, copy := f"{self._image}.new"], check=True)
        Path(copy).replace(self._image)
        self.mount()

    def fill(self) -> None:
        with (self.path / "filler").open("wb") as file:
            size_bytes, step_bytes = 0, SIZE_BYTES
            while step_bytes >= 1024:
                try:
                    os.posix_fallocate(file.fileno(), size_bytes, step_bytes)
                    size_bytes += step_bytes
                except OSError:
                    step_bytes //= 2

    def make_room(self) -> None:
        (self.path / "filler").unlink()


@pytest.fixture
def disk(tmp_path: Path) -> Iterator[Disk]:
    """It is where `Machines.serve` has its state folder."""
    if os.geteuid() or not shutil.which("mkfs.ext4"):
        pytest.skip("needs root and mkfs.ext4")
    made = Disk(tmp_path / "first")
    try:
        made.mount()
    except subprocess.CalledProcessError:
        pytest.skip("needs loop devices, and leave to mount them")
    yield made
    made.unmount()
    made.path.with_suffix(".image").unlink()
