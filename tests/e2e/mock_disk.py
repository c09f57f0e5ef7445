"""Runs a replica under faulty_disk/faulty_disk.cpp, for I/O errors and power losses."""

import contextlib
import os
import signal
from collections.abc import Iterator
from pathlib import Path

from cluster import Replica, kill_replicas, wait_until_stopped
from driver import REPOSITORY

TEST_PROGRAMS = REPOSITORY / "build/release/test-bin"
READ_SIZE = 1 << 18


def read_used_bytes(path: Path) -> bytes:
    """Return the file without the zeros that etcd has preallocated."""
    if path.suffix not in (".wal", ".tmp"):
        return path.read_bytes()
    contents = b""
    with open(path, "rb") as file:
        while (chunk := file.read(READ_SIZE)).strip(b"\0"):
            contents += chunk
    return contents.rstrip(b"\0")


class MockDisk:
    """Create it before the replica starts. Only with `can_fail` does fail_operation work."""

    def __init__(self, replica: Replica, can_fail: bool = True) -> None:
        self.replica = replica
        self.data_directory = replica.data_directory.resolve()
        self._sync_record_file = replica.directory / "syncs"
        self._rule_file = replica.directory / "fault-rule"
        if can_fail:
            self._rule_file.touch()
        replica.command_prefix = [TEST_PROGRAMS / "faulty_disk", self._sync_record_file,
                                  self._rule_file]

    def fail_operation(self, operation: str, path: Path, offset: int = -1) -> None:
        """Make "read", "write" or "sync" fail with EIO. A file that replaces `path` is intact."""
        if path.is_file():
            link = self.replica.directory / "faulty-inode"
            os.link(path, link)
            path = link
        self._rule_file.write_text(f"{operation} {offset} {path}\n")

    def hang_operations(self, path: Path) -> None:
        self._rule_file.write_text(f"hang -1 {path.resolve()}\n")

    def hang_reads(self, path: Path, offset: int) -> None:
        self._rule_file.write_text(f"hang {offset} {path.resolve()}\n")

    def clear_fault(self) -> None:
        self._rule_file.write_text("")

    def drop_unsynced_writes(self, kept_share: float) -> None:
        """Of the store's WAL. etcd syncs its WAL at once, and buffers its database in memory."""
        synced_sizes = dict(line.rsplit(" ", 1)
                            for line in self._sync_record_file.read_text().splitlines())
        for path in self.data_directory.glob("store/*.log"):
            unsynced_size = max(path.stat().st_size - int(synced_sizes.get(str(path), 0)), 0)
            os.truncate(path, path.stat().st_size - round(unsynced_size * (1 - kept_share)))

    @contextlib.contextmanager
    def pause_replica(self) -> Iterator[None]:
        """Keep the files from changing."""
        if self.replica.process:
            self.replica.signal_group(signal.SIGSTOP)
            wait_until_stopped([self.replica.process.pid, *self.replica.list_child_pids()])
        yield
        if self.replica.process:
            self.replica.signal_group(signal.SIGCONT)


def cut_power(disks: list[MockDisk], kept_share: float = 0) -> None:
    kill_replicas([disk.replica for disk in disks])
    for disk in disks:
        disk.drop_unsynced_writes(kept_share)
