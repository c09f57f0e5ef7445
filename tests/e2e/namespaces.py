"""Runs a test's processes in namespaces of their own, where they may configure the network."""

import os
import subprocess

import pytest

from driver import START_TIMEOUT, Argument

# When its child exits, the kernel removes every process, interface, rule and mount.
UNSHARE = ["unshare", "--map-root-user", "--net", "--mount", "--pid", "--mount-proc",
           "--kill-child"]


def run_in_namespaces(*command: Argument) -> bytes:
    """Return the standard output of `command`, which must succeed."""
    probe = subprocess.run([*UNSHARE, "true"], text=True, capture_output=True, check=False)
    if probe.returncode != 0:
        pytest.skip(f"cannot create namespaces: {probe.stderr.strip()}")
    return subprocess.check_output([*UNSHARE, *map(str, command)], timeout=2 * START_TIMEOUT,
                                   env=os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin"})
