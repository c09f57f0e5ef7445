"""A real supernode behind the kernel's token bucket filter."""

import json
import sys
from pathlib import Path

from namespaces import run_in_namespaces


def test_supernode_measures_its_link_and_yields_to_a_tcp_upload(tmp_path: Path) -> None:
    result = json.loads(run_in_namespaces(
        sys.executable, Path(__file__).with_name("measure_uplink.py"), tmp_path,
        "--rates", 1000, "--queues", 300, "--duration", 2))
    assert 800 <= result["estimate_kbps"] <= 1150
    assert result["loaded_delay_p50_ms"] < 100
    assert result["yield_s"] is not None
    assert result["recovery_s"] is not None
