"""The documented limits of options, files and commands, each just past its value.

tests/harness/scenario/limits_test.cpp has those of the scenario keys.
"""

import json
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, replace_toml_value, start_replicas
from driver import REPOSITORY, Argument, Message, make_password, run_cedarline, run_successfully

MIB = 1 << 20
LIST_SIZE_MAX = 5000
USERS = [f"user{index}" for index in range(LIST_SIZE_MAX + 1)]
PEER = "peer --network network.toml --state-dir state"
IMPORT = "import --config replica-0/replica.toml accounts.jsonl"
SIMULATE = "simulate demo.toml --out output"
# The work directory cannot be created, so no run starts even if its limit has been raised.
LARGE_RUN = "demo.toml --out output --work-dir network.toml --set population.accounts=3000000"
STORM = f"storm {LARGE_RUN}"
NO_FURTHER_HOSTS = ("--set population.mean_session=0s "
                    "--set traffic.second_device_logins_per_user_hour=0")


@pytest.fixture(autouse=True)
def stopped_cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Cluster]:
    """The working directory has one replica's files and a scenario."""
    monkeypatch.chdir(tmp_path)
    Path("demo.toml").symlink_to(REPOSITORY / "scenarios/demo.toml")
    with Cluster(tmp_path, 1) as cluster:
        yield cluster


def check_refusal(command_line: str, expected_cause: str, *arguments: Argument) -> None:
    result = run_cedarline(*command_line.split(), *arguments)
    assert result.returncode == 2 and expected_cause in result.stderr, (command_line, result.stderr)


def write_accounts(*accounts: Message) -> None:
    Path("accounts.jsonl").write_text("\n".join(
        json.dumps({"password": make_password(account["user"]), **account})
        for account in accounts))


def test_options() -> None:
    for command_line, expected_cause in [
        (f"{PEER} --supernode-uplink-kbps 255", "from 256 to 100000000"),
        (f"{PEER} --supernode-uplink-kbps 100000001", "from 256 to 100000000"),
        (f"{PEER} --supernode-capacity 0", "from 1 to 100000"),
        (f"{PEER} --supernode-capacity 100001", "from 1 to 100000"),
        (f"{PEER} --listen 127.0.0.1:65536", "65535"),
        ("up --dir output --replicas 7", "{1,3,4,5,6}"),
        ("up --dir output --supernodes 257", "256"),
        ("up --dir output --base-port 65518", "port"),
        ("init --dir output --replica 127.0.0.1:7400 127.0.0.2:7400", "1 or 3 to 6"),
        ("init --dir output --replica 127.0.0.1:65532", "port"),
        (f"{SIMULATE} --media-sample 1.01", "--media-sample"),
        ("storm demo.toml --out output --set directory.replicas=7", "1 or 3 to 6"),
    ]:
        check_refusal(command_line, expected_cause)


def test_sizes_of_a_run() -> None:
    check_refusal(f"{STORM} {NO_FURTHER_HOSTS} --set population.online=2048001", "2048001 client")
    check_refusal(f"{STORM} {NO_FURTHER_HOSTS} --set population.online=196609 "
                  "--set population.regions=64", "addresses for 196608")
    check_refusal(f"{STORM} {NO_FURTHER_HOSTS} --set population.online=1000000 --set duration=1h "
                  "--set traffic.second_device_logins_per_user_hour=63.000001", "limit is 64000000")
    event = "{at = '1s', kind = 'suspend', fraction = 1, supernode_fraction = 1, duration = '1s'},"
    check_refusal(SIMULATE, "limit is 64", f"--set=event=[{event * 65}]")

    hosts = [f"127.2.{index // 256}.{index % 256}" for index in range(1, 10_002)]
    check_refusal("prepare-swarm --dir prepared --hosts", "to 10000", *hosts)
    run_successfully("prepare-swarm", "--dir=prepared", "--base-port=32000", "--hosts", hosts[0])
    check_refusal(f"swarm {LARGE_RUN} --dir prepared --host-index 0 --host-count 1 "
                  f"--start-at 4000000000 {NO_FURTHER_HOSTS} --set population.online=97",
                  "addresses for 96")


def test_external_fault_count() -> None:
    run_cedarline(*SIMULATE.split(), "--set=population.online=2")
    Path("faults.toml").write_text("[[fault]]\n" * 10_001)
    check_refusal("check output --faults faults.toml", "10000 elements")


def test_toml_files() -> None:
    network_file = Path("network.toml")
    text = network_file.read_text()
    network_file.write_text(text.ljust(MIB, "#"))
    run_successfully(*PEER.split())
    network_file.write_text(text.ljust(MIB + 1, "#"))
    check_refusal(PEER, str(MIB))
    for dot_count, expected_cause in [(1000, "unknown key"), (1001, "1000 dots")]:
        network_file.write_text("a." * dot_count + "a = 1\n" + text)
        check_refusal(PEER, expected_cause)
    network_file.write_text(text, encoding="utf-16")
    check_refusal(PEER, "UTF-16")
    Path("empty.toml").touch()
    check_refusal("simulate empty.toml --out output", "has no key")


@pytest.mark.parametrize("file_name, values", [
    ("network.toml", {"replicas": [f"127.0.0.1:{port}" for port in range(1, 11)],
                      "ticket_keys": ["ab" * 32] * 4, "pass_count": 17, "memory_kib": MIB + 1,
                      "version": 2}),
    ("replica.toml", {"sign_in_capacity": 10 ** 9 + 1, "threads": 257, "batch_interval_ms": 51,
                      "cache_mib": MIB + 1, "transfer_mib_per_second": MIB + 1,
                      "contact_table_mib": MIB + 1, "log_retention_mib": 2049, "index": 1}),
])
def test_configuration_keys(file_name: str, values: Message) -> None:
    path = Path("replica-0", file_name)
    text = path.read_text()
    for key, value in values.items():
        path.write_text(replace_toml_value(text, key, value))
        check_refusal(IMPORT, f"{key}: ")


def test_refused_import_can_be_repeated() -> None:
    refusals: list[tuple[Message, str]] = [
        ({"user": "a" * 33}, "32"), ({"password": "x" * 1025}, "1024"),
        ({"display_name": "x" * 129}, "128"), ({"contacts": USERS}, "5000"),
        ({"blocked": USERS}, "5000")]
    for fields, expected_cause in refusals:
        write_accounts({"user": "bob"}, {"user": "ann", **fields})
        check_refusal(IMPORT, expected_cause)
    line = b'{"user": "ann", "password": "x", "password_verifier": null, "contacts": null}'
    for content, expected_cause in [(b"\r\n", "has no account"), (line.ljust(MIB + 1), str(MIB)),
                                    (b'{"display_name": "Zo\xeb"}', "UTF-8 at byte")]:
        Path("accounts.jsonl").write_bytes(content)
        check_refusal(IMPORT, expected_cause)
    Path("accounts.jsonl").write_bytes(line.ljust(MIB))
    assert "Imported 1 " in run_successfully(*IMPORT.split())


def test_json_line_size() -> None:
    request = json.dumps({"id": 1, "command": "get_status"})
    for size, expected_error in [(MIB, None), (MIB + 1, "limit_exceeded")]:
        result = run_cedarline(*PEER.split(), "--json", input_text=request.ljust(size) + "\r\n")
        assert json.loads(result.stdout).get("error") == expected_error


def test_account_at_every_limit_loses_nothing(stopped_cluster: Cluster) -> None:
    user, password, display_name = "a" * 32, "x" * 1024, "é" * 64
    *listed_users, surplus_user = USERS
    write_accounts({"user": user, "password": password, "contacts": listed_users,
                    "blocked": listed_users}, *({"user": name} for name in USERS))
    run_successfully(*IMPORT.split())
    start_replicas(stopped_cluster.replicas)
    peer = stopped_cluster.start_peer(stopped_cluster.replicas[0])
    peer.run_command("sign_in", user=user, password=password)
    peer.run_command("update_profile", display_name=display_name)
    for command, arguments, expected_limit in [
        ("create_account", {"user": user + "a", "password": password}, "32"),
        ("change_password", {"old_password": password, "new_password": password + "x"}, "1024"),
        ("update_profile", {"display_name": display_name + "x"}, "128"),
        ("add_contact", {"user": surplus_user}, "5000"),
        ("block_user", {"user": surplus_user}, "5000"),
    ]:
        assert expected_limit in peer.try_command(command, **arguments)["message"]
    lists = peer.run_command("list_contacts")
    assert {contact["user"] for contact in lists["contacts"]} == set(listed_users)
    assert set(lists["blocked_users"]) == set(listed_users)
    assert peer.run_command("get_profile")["display_name"] == display_name
