"""Calls between real processes, behind the kernel's packet filter and traffic shaper."""

import json
import sys
from pathlib import Path
from typing import Any

import pytest

from namespaces import run_in_namespaces


def run_case(directory: Path, case: str, count: int) -> Any:
    return json.loads(run_in_namespaces(
        sys.executable, Path(__file__).with_name("call_networks.py"), directory, case, count))


def test_caller_that_reaches_only_port_443_places_a_call(tmp_path: Path) -> None:
    supernodes = run_case(tmp_path, "port_filter", 4)["callee_supernodes"]
    assert supernodes and not any(address.endswith(":443") for address in supernodes)


@pytest.mark.parametrize("case", ["slow_relay", "lossy_relay"])
def test_calls_leave_an_impaired_relay(tmp_path: Path, case: str) -> None:
    assert run_case(tmp_path, case, 2)["has_recovered"]
