"""The problems that `cedarline import` reports, and the verifier that docs/keys.md specifies."""

import ctypes
import hashlib
import json
import re
import tomllib
from pathlib import Path

from cluster import Cluster, start_replicas
from driver import Argument, make_password, run_cedarline


def write_lines(cluster: Cluster, lines: list[object]) -> list[Argument]:
    """Return the command that imports them."""
    path = cluster.directory / "accounts.jsonl"
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return ["import", "--config", cluster.replicas[0].config_file, path]


def list_reported_lines(output: str) -> list[int]:
    return [int(number) for number in re.findall(r"accounts\.jsonl:(\d+): ", output)]


def derive_verifier(user: str, network_salt: bytes) -> str:
    def derive_key(key: bytes, label: bytes, context: bytes) -> bytes:
        return hashlib.blake2b(key + bytes([len(label)]) + label + context, digest_size=32).digest()

    salt = derive_key(network_salt.ljust(32, b"\0"), b"cedarline password salt", user.encode())[:16]
    password = make_password(user).encode()
    proof = ctypes.create_string_buffer(32)
    size = ctypes.c_size_t
    assert ctypes.CDLL("libargon2.so.1").argon2id_hash_raw(
        1, 8, 1, password, size(len(password)), salt, size(len(salt)), proof, size(32)) == 0
    return derive_key(proof.raw, b"cedarline password verifier", b"").hex()


def test_line_of_which_a_part_would_be_ignored_is_reported(tmp_path: Path) -> None:
    command = write_lines(Cluster(tmp_path, 1), [])
    ann, bob = (f'"user": "{user}", "password": "x"' for user in ("ann", "bob"))
    (tmp_path / "accounts.jsonl").write_text(f"{{{ann}}}\0{{{bob}}}\n{{{ann}, {bob}}}\n")
    result = run_cedarline(*command)
    assert result.returncode == 2
    assert list_reported_lines(result.stderr) == [1, 2]


def test_every_problem_is_reported_with_its_line(tmp_path: Path) -> None:
    lines: list[object] = [{"user": f"user{index}", "password": "x"} for index in range(1, 10_001)]
    problems = {2: [], 5000: {"user": "x" * (1 << 20)}, 5001: {"user": "no password"},
                10_000: {"user": "ann", "password": "x", "password_salt": "00" * 8},
                7000: {"user": "USER1", "password": "x"},
                3: {"user": "bob", "password": "x", "blocked": ["user1", "nobody"]}}
    for number, line in problems.items():
        lines[number - 1] = line
    result = run_cedarline(*write_lines(Cluster(tmp_path, 1), lines), "--drop-unknown-users")
    assert result.returncode == 2
    assert list_reported_lines(result.stderr) == list(problems)


def test_unknown_contact_is_dropped_only_on_request_and_for_good(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1) as cluster:
        command = write_lines(cluster, [
            {"user": "ann", "password": make_password("ann"), "contacts": ["bob", "Nobody"]},
            {"user": "bob", "password": "x"}])
        for arguments, expected_status in ((command, 2), ([*command, "--drop-unknown-users"], 0)):
            result = run_cedarline(*arguments)
            assert result.returncode == expected_status
            assert list_reported_lines(result.stderr) == [1] and '"nobody"' in result.stderr
        start_replicas(cluster.replicas)
        ann = cluster.start_peer(cluster.replicas[0])
        ann.run_command("create_account", user="nobody", password="x")
        ann.sign_in("ann")
        assert [entry["user"] for entry in ann.run_command("list_contacts")["contacts"]] == ["bob"]


def test_documented_verifier_signs_in_with_and_without_a_salt(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1) as cluster:
        salt = tomllib.loads((tmp_path / "network.toml").read_text())["password_salt"]
        assert run_cedarline(*write_lines(cluster, [
            {"user": "ann", "password_verifier": derive_verifier("ann", b"")},
            {"user": "bob", "password_verifier": derive_verifier("bob", bytes.fromhex(salt)),
             "password_salt": salt}])).returncode == 0
        start_replicas(cluster.replicas)
        for user in ("ann", "bob"):
            cluster.start_peer(cluster.replicas[0]).sign_in(user)
