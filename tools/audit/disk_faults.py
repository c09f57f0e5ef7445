"""Faults of a stopped replica's disk."""

import random
import shutil
import subprocess
from pathlib import Path


def measure_written_size(path: Path) -> int:
    """Ignore trailing zeros. One scan of a whole log would hold the GIL and delay the recorder."""
    size = 0
    with path.open("rb") as file:
        while chunk := file.read(1 << 20):
            if chunk != bytes(len(chunk)):
                size = file.tell() - len(chunk) + len(chunk.rstrip(b"\0"))
    return size


def copy_disk(data_directory: Path) -> None:
    """Make the copy to which a rollback returns."""
    copy_directory = f"{data_directory}-copy"
    shutil.rmtree(copy_directory, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", data_directory, copy_directory],
                   check=True)


class DiskFaults:
    def __init__(self, generator: random.Random) -> None:
        self._random = generator

    def damage_disk(self, data_directory: Path) -> str:
        """Return the name of the fault."""
        inject_fault = self._random.choice([self._wipe_disk, self._roll_back_disk,
                                            self._truncate_files, self._corrupt_files])
        inject_fault(data_directory)
        return inject_fault.__name__.lstrip("_")

    def _wipe_disk(self, data_directory: Path) -> None:
        shutil.rmtree(data_directory)

    def _roll_back_disk(self, data_directory: Path) -> None:
        shutil.rmtree(data_directory)
        shutil.copytree(f"{data_directory}-copy", data_directory)

    def _choose_files(self, data_directory: Path) -> list[tuple[Path, int]]:
        """Return some files, each with an offset that precedes its preallocated zeros."""
        sizes = {path: measure_written_size(path)
                 for path in sorted(data_directory.rglob("*")) if path.is_file()}
        paths = [path for path, size in sizes.items() if size]
        # The large files hold the data; damage to a small one is usually detected at once.
        chosen_paths = self._random.choices(paths, [sizes[path] ** 0.5 for path in paths],
                                            k=self._random.choice([1, 3, 20]))
        return [(path, int(self._random.random() * sizes[path]))
                for path in sorted(set(chosen_paths))]

    def _truncate_files(self, data_directory: Path) -> None:
        for path, offset in self._choose_files(data_directory):
            with path.open("r+b") as file:
                file.truncate(offset)

    def _corrupt_files(self, data_directory: Path) -> None:
        for path, offset in self._choose_files(data_directory):
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(b"corrupt")
