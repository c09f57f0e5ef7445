"""A replica on a slow core, with the kernel's default socket buffers, under a sign-in flood."""

import json
import struct
import subprocess
from pathlib import Path

import pytest

from cluster import Cluster, start_replicas
from driver import CEDARLINE, run_successfully

LIBRARY_DIRECTORY = CEDARLINE.parent.parent / "bench/throttle"
ACCOUNTS_OPTION = "--accounts=24000"


def test_sign_in_flood_fails_no_permit(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    share_file = tmp_path / "core-share"
    monkeypatch.setenv("CEDARLINE_CORE_SHARE_FILE", str(share_file))
    with Cluster(tmp_path, 1) as cluster:
        share_file.write_bytes(struct.pack("d", 1))
        [replica] = cluster.replicas
        run_successfully("load-import", ACCOUNTS_OPTION, "--contacts-mean=1",
                         f"--config={replica.config_file}")
        replica.preload_libraries([LIBRARY_DIRECTORY / "libbench_throttle.so",
                                   LIBRARY_DIRECTORY / "libbench_default_buffers.so"])
        start_replicas([replica])
        generator = cluster.enter_context(subprocess.Popen(
            [CEDARLINE, "load", f"--network={cluster.directory / 'network.toml'}", ACCOUNTS_OPTION,
             "--users=24000", "--sign-ins=5000", "--permits=30", "--seconds=3", "--wait-for-start"],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cluster.callback(generator.kill)
        assert generator.stdout
        events = map(json.loads, generator.stdout)
        assert next(events)["event"] == "enrolled"
        with open(share_file, "r+b") as file:
            file.write(struct.pack("d", 0.02))
        print(file=generator.stdin, flush=True)
        measured = next(event for event in events if event["event"] == "measured")

        assert 0 < measured["resume"]["succeeded"] < measured["resume"]["offered"]
        assert measured["permit"]["succeeded"] == measured["permit"]["offered"] > 0
        settings = {event["setting"] for event in replica.list_events("socket_buffer_small")}
        assert settings == {"net.core.rmem_max", "net.core.wmem_max"}
