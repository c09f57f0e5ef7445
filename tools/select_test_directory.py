#!/usr/bin/python3
"""Prints the directory for the tests' temporary files."""

import math
import os
import shutil

# On a shared disk, one test's writes can delay the fsync of all others.
TMPFS_DIRECTORY = "/dev/shm"
BYTES_PER_WORKER = 2 << 30
CORES_PER_WORKER = 4


def select_test_directory() -> str:
    """A container's /dev/shm is often small, and mounted with noexec."""
    worker_count = math.ceil(len(os.sched_getaffinity(0)) / CORES_PER_WORKER)
    is_usable = (shutil.disk_usage(TMPFS_DIRECTORY).free >= worker_count * BYTES_PER_WORKER
                 and not os.statvfs(TMPFS_DIRECTORY).f_flag & os.ST_NOEXEC)
    return os.environ.get("TMPDIR") or (TMPFS_DIRECTORY if is_usable else "/tmp")


if __name__ == "__main__":
    print(select_test_directory())
