#!/usr/bin/python3
"""Runs clang-tidy on the C++ files that its arguments name, after the release build.

A file is skipped if it has passed with the same contents, headers, flags and checks.
"""

import functools
import hashlib
import json
import os
import re
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
BUILD_DIRECTORY = REPOSITORY / "build/release"
DATABASE_DIRECTORY = REPOSITORY / "build/tidy"
CACHE_DIRECTORY = Path.home() / ".cache/cedarline-tidy"
TIDY_COMMAND = ["clang-tidy-19", "-p", str(DATABASE_DIRECTORY), "--quiet",
                "--extra-arg=-fno-caret-diagnostics"]


def write_database() -> dict[Path, str]:
    """Return the compile command of each file.

    Clang cannot read GCC's precompiled headers. Without them, a missing include is an error too.
    """
    text = re.sub(r" -Winvalid-pch -include \S+| -fpch-preprocess", "",
                  (BUILD_DIRECTORY / "compile_commands.json").read_text())
    DATABASE_DIRECTORY.mkdir(exist_ok=True)
    (DATABASE_DIRECTORY / "compile_commands.json").write_text(text)
    return {Path(entry["file"]): entry["command"] for entry in json.loads(text)}


@functools.cache
def hash_file(path: str) -> bytes:
    return hashlib.sha256((BUILD_DIRECTORY / path).read_bytes()).digest()


def compute_cache_key(compile_command: str, tidy_version: bytes) -> str | None:
    """Return None if the preprocessor fails, which clang-tidy then reports."""
    command = re.sub(r" -o \S+ -c ", " -M ", compile_command)
    result = subprocess.run(shlex.split(command), cwd=BUILD_DIRECTORY, text=True,
                            capture_output=True, check=False)
    if result.returncode != 0:
        return None
    dependencies = shlex.split(result.stdout.replace("\\\n", ""))[1:]
    digests = map(hash_file, [__file__, str(REPOSITORY / ".clang-tidy"), *dependencies])
    flags = command.replace(str(REPOSITORY), "").encode()
    return hashlib.sha256(tidy_version + flags + b"".join(digests)).hexdigest()


def check_file(path: Path, compile_commands: dict[Path, str], tidy_version: bytes) -> bool:
    command = compile_commands.get(path)
    cache_key = command and compute_cache_key(command, tidy_version)
    if cache_key and (CACHE_DIRECTORY / cache_key).exists():
        return True
    has_passed = subprocess.run([*TIDY_COMMAND, path], check=False).returncode == 0
    if cache_key and has_passed:
        (CACHE_DIRECTORY / cache_key).touch()
    return has_passed


def main() -> int:
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)
    check = functools.partial(check_file, compile_commands=write_database(),
                              tidy_version=subprocess.check_output([*TIDY_COMMAND, "--version"]))
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(check, (Path(name).resolve() for name in sys.argv[1:])))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
