"""Peers on a host whose network is unusual. Each test runs this file in its own namespaces."""

import socket
import subprocess
import sys
from pathlib import Path

import pytest

from driver import Network, connect_call, run_cedarline, run_successfully, wait_for_audio
from namespaces import run_in_namespaces


def check_full_port_range_is_named(directory: Path) -> None:
    run_successfully("init", "--dir", directory, "--replica", "127.0.0.1:7400")
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text("40000 40000")
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        udp_socket.bind(("", 40000))
        result = run_cedarline("peer", "--network", directory / "network.toml",
                               "--state-dir", directory / "state")
    assert result.returncode == 2
    assert "no port of net.ipv4.ip_local_port_range is free" in result.stderr


def check_datagrams_above_the_mtu_are_fragmented(directory: Path) -> None:
    subprocess.check_call("ip link set lo mtu 296".split())
    with Network(directory) as network:
        caller, callee = network.start_user("ann"), network.start_user("bob")
        connect_call(caller, callee)
        wait_for_audio(callee)
    # The peers could also have connected over TCP.
    names, values = map(str.split, Path("/proc/net/snmp").read_text().splitlines()[:2])
    assert int(values[names.index("ReasmOKs")]) > 0


CHECKS = {"ports": check_full_port_range_is_named,
          "mtu": check_datagrams_above_the_mtu_are_fragmented}


@pytest.mark.parametrize("check_name", CHECKS)
def test_unusual_network(tmp_path: Path, check_name: str) -> None:
    run_in_namespaces(sys.executable, __file__, check_name, tmp_path)


if __name__ == "__main__":
    subprocess.check_call("ip link set lo up".split())
    CHECKS[sys.argv[1]](Path(sys.argv[2]))
