"""Draws and applies one fault of one disk."""

import dataclasses
import os
import random
import shutil
from collections.abc import Callable
from pathlib import Path

from disk_sweep import offsets
from mock_disk import MockDisk, read_used_bytes


@dataclasses.dataclass(frozen=True)
class Target:
    weight: int
    metadata_finders: tuple[Callable[[bytes], list[range]], ...] = ()


TARGETS = {
    "log/member/snap/db": Target(12, (offsets.list_bolt_counters, offsets.list_bolt_structure)),
    "log/member/wal/*.wal": Target(5, (offsets.list_etcd_frame_headers,)),
    "log/member/snap/*.snap": Target(1),
    "log/generation": Target(1),
    "store/*.sst": Target(5, (offsets.list_table_metadata,)),
    "store/*.log": Target(4, (offsets.list_rocksdb_record_headers,)),
    "store/MANIFEST-*": Target(4, (offsets.list_rocksdb_record_headers,)),
    "store/CURRENT": Target(1),
    "**/*": Target(2),
}
KIND_WEIGHTS = {
    "flip_bit": 10, "zero_block": 3, "random_block": 2, "stale_block": 3, "stale_file": 1,
    "truncate": 4, "delete_file": 2, "delete_directory": 1,
    "read_error": 2, "write_error": 1, "sync_error": 1,
    "disk_read_error": 1, "disk_write_error": 1, "disk_sync_error": 1,
}
METADATA_PROBABILITY = 0.65


def list_files(data_directory: Path, pattern: str = "**/*") -> list[Path]:
    return sorted(path for path in data_directory.glob(pattern) if path.is_file())


class Damage:
    """`description` says what `apply_to` did."""

    def __init__(self, generator: random.Random) -> None:
        self._generator = random.Random(generator.random())
        self.kind, = generator.choices(list(KIND_WEIGHTS), list(KIND_WEIGHTS.values()))
        self.pattern, = generator.choices(list(TARGETS), [row.weight for row in TARGETS.values()])
        self.description: dict[str, object] = {"kind": self.kind, "target": self.pattern}

    def is_whole_disk(self) -> bool:
        """Whether no file can be replaced until the fault ends."""
        return self.kind.startswith("disk_")

    def apply_to(self, disk: MockDisk, old_contents: dict[Path, bytes]) -> None:
        """A stale block or file gets its `old_contents`, as after a torn or lost write."""
        if self.is_whole_disk():
            self.description["target"] = "data_dir"
            disk.fail_operation(self.kind.split("_")[1], disk.data_directory)
            return
        path = self._generator.choice(list_files(disk.data_directory, self.pattern)
                                      or list_files(disk.data_directory))
        contents = read_used_bytes(path)
        offset = self._choose_offset(contents)
        self.description |= {"file": str(path.relative_to(disk.data_directory)), "offset": offset}
        if self.kind.endswith("_error"):
            disk.fail_operation(self.kind.split("_")[0], path,
                                offset if self.kind == "read_error" else -1)
        elif self.kind == "truncate":
            os.truncate(path, offset)
        elif self.kind == "delete_file":
            path.unlink()
        elif self.kind == "delete_directory":
            shutil.rmtree(path.parent)
        else:
            offset, data = self._make_overwrite(offset, contents, old_contents.get(path, b""))
            with open(path, "r+b") as file:
                file.seek(offset)
                file.write(data[:path.stat().st_size - offset])

    def _choose_offset(self, contents: bytes) -> int:
        finders = TARGETS[self.pattern].metadata_finders
        ranges = []
        if finders and self._generator.random() < METADATA_PROBABILITY:
            ranges = list(filter(None, self._generator.choice(finders)(contents)))
        self.description["is_metadata"] = bool(ranges)
        chosen = self._generator.choice(ranges or [range(max(len(contents), 1))])
        # A file that is cut between two records looks complete.
        is_boundary = ranges and self.kind == "truncate"
        return chosen.start if is_boundary else self._generator.choice(chosen)

    def _make_overwrite(self, offset: int, contents: bytes,
                        old_contents: bytes) -> tuple[int, bytes]:
        if self.kind == "flip_bit":
            mask = 1 << self._generator.randrange(8)
            return offset, bytes(byte ^ mask for byte in contents[offset:offset + 1])
        if self.kind == "stale_file":
            return 0, old_contents.ljust(len(contents), b"\0")
        size = self._generator.choice([512, 4096])
        start = offset - offset % size
        blocks = {"zero_block": b"", "random_block": self._generator.randbytes(size),
                  "stale_block": old_contents[start:start + size]}
        return start, blocks[self.kind].ljust(size, b"\0")
