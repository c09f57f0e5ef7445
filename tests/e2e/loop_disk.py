"""An ext4 file system in a file, which can lose everything that has not been synced."""

import contextlib
import fcntl
import os
import struct
import subprocess
from pathlib import Path

import pytest

IMAGE_SIZE = "2G"
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
# Neither a rename nor the journal's timer makes a write durable.
MOUNT_OPTIONS = "loop,noauto_da_alloc,commit=3600"


class LoopDisk(contextlib.ExitStack):
    """Mounted on `mount_point`, with the files that were there. Closing it unmounts it."""

    def __init__(self, mount_point: Path) -> None:
        super().__init__()
        self._mount_point = mount_point
        self._image_file = image_file = mount_point.with_suffix(".img")
        self._mount_command: list[str | Path] = ["mount", "-o", MOUNT_OPTIONS, image_file,
                                                 mount_point]
        mount_point.mkdir(exist_ok=True)
        subprocess.check_output(["/usr/sbin/mkfs.ext4", "-q", "-d", mount_point, image_file,
                                 IMAGE_SIZE])
        if subprocess.run(self._mount_command, check=False).returncode != 0:
            pytest.skip("mounting a loop device is not permitted")
        self.callback(subprocess.check_call, ["umount", "--lazy", mount_point])

    def drop_unsynced_writes(self) -> None:
        """Call it after killing every process that uses the disk."""
        # On any other directory, the ioctl would shut down the file system of the host.
        if not self._mount_point.is_mount():
            raise OSError(f"{self._mount_point} is not mounted")
        descriptor = os.open(self._mount_point, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        subprocess.check_call(["umount", self._mount_point])
        # A mount namespace that was created meanwhile keeps the old file's superblock alive.
        copy_file = self._image_file.with_suffix(".copy")
        subprocess.check_call(["cp", "--sparse=always", self._image_file, copy_file])
        copy_file.replace(self._image_file)
        subprocess.check_call(self._mount_command)
