"""A proxy whose name has two addresses. The test runs this file in private namespaces."""

import json
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from driver import Message, Peer, run_successfully
from namespaces import run_in_namespaces

PROXY_IPS = ("127.0.0.41", "127.0.0.42")
PROXY_PORT = 3128


def sign_in_through_second_address(directory: Path) -> Message:
    """Only the last address of the proxy's name listens."""
    subprocess.check_call(["ip", "link", "set", "lo", "up"])
    # With AI_ADDRCONFIG, a machine that has only loopback addresses resolves nothing.
    subprocess.check_call(["ip", "address", "add", "192.0.2.1/32", "dev", "lo"])
    for name, text in (("hosts", "".join(f"{ip} proxy.test\n" for ip in PROXY_IPS)),
                       ("host.conf", "multi on\n")):
        (directory / name).write_text(text)
        subprocess.check_call(["mount", "--bind", directory / name, f"/etc/{name}"])
    run_successfully("init", "--dir", directory / "network", "--password-passes", 1,
                     "--password-memory-kib", 8, "--replica", "127.0.0.1:7400")
    first_ip, second_ip = (entry[4][0] for entry in socket.getaddrinfo(
        "proxy.test", None, socket.AF_INET, socket.SOCK_STREAM))
    with socket.create_server((second_ip, PROXY_PORT)) as listener:
        peer = Peer(directory / "network/network.toml", directory / "ann",
                    "--proxy", f"http://proxy.test:{PROXY_PORT}")
        reply = peer.try_command("sign_in", user="ann", password="x")
        has_connected = bool(select.select([listener], [], [], 3)[0])
        peer.stop_process(signal.SIGKILL)
    return {"has_connected": has_connected, "message": reply["message"], "first_ip": first_ip}


def test_peer_tries_the_second_address_of_its_proxy(tmp_path: Path) -> None:
    result = json.loads(run_in_namespaces(sys.executable, __file__, tmp_path))
    if not result["has_connected"]:
        assert f"the proxy at {result['first_ip']}:" in result["message"]
        pytest.fail(result["message"])


if __name__ == "__main__":
    print(json.dumps(sign_in_through_second_address(Path(sys.argv[1]))))
