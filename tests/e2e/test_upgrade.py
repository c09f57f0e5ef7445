"""Files of 0.1, commit ff51f76, 0.2 and 0.3 open whole. create_upgrade_fixture.py made them."""

import contextlib
import hashlib
import json
import re
import shutil
import socket
import subprocess
import sys
import tomllib
import unicodedata
from collections.abc import Iterator
from pathlib import Path

import pytest

from administration import Admin
from cluster import CLIENT_PORT, Cluster, replace_toml_value, start_replicas, wait_until_serving
from create_upgrade_fixture import (BACKED_UP_CONTACTS, DECOMPOSED_PASSWORD, FINAL_CONTACTS,
                                    IMPORTED_USERS, RECOVERED_CONTACTS)
from driver import (CEDARLINE, DEFAULT_TIMEOUT, REPOSITORY, Message, Peer, connect_call,
                    load_report, make_epoch, run_cedarline, run_process_group, run_successfully,
                    wait_until)
from namespaces import run_in_namespaces
from overlay import Overlay
from test_key_files import is_reload_accepted

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
DIGEST_SIZE = 32
CHANGELOG = REPOSITORY / "CHANGELOG.md"
VERSIONS = ["0.1", "ff51f76", "0.2", "0.3"]
for_each_version = pytest.mark.parametrize("old_cluster", VERSIONS, indirect=True)


def move_cached_supernodes(path: Path, subnet: str) -> None:
    """After its version, the record has addresses and ports in little-endian order."""
    record = bytearray(path.read_bytes()[:-DIGEST_SIZE])
    for offset in range(1, len(record), 6):
        record[offset + 1:offset + 4] = map(int, reversed(subnet.split(".")))
    path.write_bytes(record + hashlib.blake2b(record, digest_size=DIGEST_SIZE).digest())


def extract_archive(directory: Path, name: str) -> None:
    subprocess.run(["tar", "-xf", FIXTURE_DIRECTORY / f"{name}.tar.zst", "-C", directory],
                   check=True)


@contextlib.contextmanager
def open_archive(directory: Path, name: str) -> Iterator[Cluster]:
    """Yield its stopped replicas, moved to the loopback addresses of this test process."""
    paths = subprocess.check_output(["tar", "-tf", FIXTURE_DIRECTORY / f"{name}.tar.zst"])
    with Cluster(directory, paths.count(b"/replica.toml\n")) as cluster:
        shutil.rmtree(directory)
        directory.mkdir()
        extract_archive(directory, name)
        for path in [directory / "network.toml", *directory.glob("replica-*/*.toml")]:
            path.write_text(re.sub(r"127\.1\.\d+", cluster.subnet, path.read_text()))
        for path in directory.glob("*/supernode-cache"):
            move_cached_supernodes(path, cluster.subnet)
        yield cluster


@pytest.fixture
def old_cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    with open_archive(tmp_path, getattr(request, "param", "0.1")) as cluster:
        yield cluster


def start_device(cluster: Cluster, device: str) -> Peer:
    peer = Peer(cluster.directory / "network.toml", cluster.directory / device)
    cluster.callback(peer.stop_process)
    return peer


def check_account_of_ann(peer: Peer, expected_contacts: set[str]) -> None:
    lists = peer.run_command("list_contacts")
    assert {contact["user"] for contact in lists["contacts"]} == expected_contacts
    assert lists["blocked_users"] == ["zoe"]
    assert peer.run_command("get_profile")["display_name"] == "Ann Äpfel"


def check_accounts(cluster: Cluster, expected_contacts: set[str]) -> None:
    for replica in cluster.replicas:
        peer = cluster.start_peer(replica)
        peer.sign_in("ann")
        check_account_of_ann(peer, expected_contacts)
        peer.run_command("sign_in", user="bob", password="second")
        peer.run_command("sign_in", user="zoe", password=DECOMPOSED_PASSWORD)
    for user in IMPORTED_USERS:
        peer.sign_in(user)


@for_each_version
def test_directory_opens_with_the_writes_that_only_its_log_holds(old_cluster: Cluster) -> None:
    start_replicas(old_cluster.replicas)
    check_accounts(old_cluster, FINAL_CONTACTS)


@for_each_version
def test_backup_is_restored(old_cluster: Cluster) -> None:
    for replica in old_cluster.replicas:
        replica.wipe_disk()
        run_successfully("restore", "--config", replica.config_file,
                         "--from", old_cluster.directory / "backup")
    start_replicas(old_cluster.replicas)
    check_accounts(old_cluster, BACKED_UP_CONTACTS)


@pytest.mark.parametrize("old_cluster", VERSIONS[1:], indirect=True)
def test_restore_of_the_old_program_raises_the_epochs(old_cluster: Cluster) -> None:
    for replica in old_cluster.replicas:
        replica.wipe_disk()
        (replica.directory / "data-restored").rename(replica.data_directory)
    start_replicas(old_cluster.replicas)
    peer = old_cluster.start_peer(old_cluster.replicas[0])
    assert peer.sign_in("ann")["epoch"] > make_epoch(1_000_000)
    check_accounts(old_cluster, BACKED_UP_CONTACTS)


@pytest.mark.parametrize("old_cluster", ["0.2"], indirect=True)
@pytest.mark.parametrize("signed_number", [1000, 1_800_000_000])
def test_sign_network_signs_only_a_later_history_of_a_downgrade(old_cluster: Cluster,
                                                                signed_number: int) -> None:
    first, *others = replicas = old_cluster.replicas
    for replica in replicas:
        replica.wipe_disk()
        run_successfully("restore", "--config", replica.config_file, "--epoch-floor", signed_number,
                         "--from", old_cluster.directory / "backup")
    start_replicas(replicas)
    for replica in replicas:
        wait_until((replica.directory / "run/signed-history").exists)
    for replica in replicas:
        replica.wipe_disk()
        (replica.directory / "data-restored").rename(replica.data_directory)
    for replica in replicas:
        replica.start_process()
    for replica in replicas:
        replica.wait_for_state("fenced")
    run_successfully("sign-network", "--config", first.config_file)
    is_signed = "history" in tomllib.loads((first.directory / "network.toml").read_text())
    assert is_signed == (signed_number == 1000)
    if is_signed:
        for replica in others:
            shutil.copy(first.directory / "network.toml", replica.directory)
        assert all(map(is_reload_accepted, replicas))
        wait_until_serving(replicas)
        check_accounts(old_cluster, BACKED_UP_CONTACTS)


@pytest.mark.parametrize("old_cluster", VERSIONS[1:], indirect=True)
def test_recovery_of_the_old_program_outranks_the_excluded_disks(old_cluster: Cluster) -> None:
    survivor = old_cluster.replicas[2]
    survivor.wipe_disk()
    (survivor.directory / "data-recovered").rename(survivor.data_directory)
    start_replicas(old_cluster.replicas)
    check_accounts(old_cluster, RECOVERED_CONTACTS)


# In 0.3, bob's password change has replaced his session by a resume.
@pytest.mark.parametrize("old_cluster, bob_epoch", [
    (name, make_epoch(3, 1) if name == "0.3" else make_epoch(2)) for name in VERSIONS
], indirect=["old_cluster"])
def test_devices_resume_without_a_password(old_cluster: Cluster, bob_epoch: int) -> None:
    start_replicas(old_cluster.replicas)
    for start_count in (1, 2):
        ann, bob = (start_device(old_cluster, user) for user in ("ann", "bob"))
        for peer, epoch in ((ann, make_epoch(2)), (bob, bob_epoch)):
            peer.wait_for_event("signed_in", epoch=epoch + start_count)
        check_account_of_ann(ann, FINAL_CONTACTS)
        assert bob.get_status()["presence"] == "invisible"
        for peer in (ann, bob):
            peer.stop_process()


def read_past_runs(state_directory: Path) -> list[bytes]:
    record = (state_directory / "uptime-history").read_bytes()
    return [record[offset:offset + 5] for offset in range(13, 13 + 5 * record[12], 5)]


def check_device_files(cluster: Cluster) -> None:
    """No replica runs, so the device knows only what it has stored."""
    directory = cluster.directory / "bob"
    port = tomllib.loads((directory / "port.toml").read_text())["port"]
    old_runs = read_past_runs(directory)
    with socket.socket(type=socket.SOCK_DGRAM) as supernode:
        supernode.bind((f"{cluster.subnet}.21", 7500))
        supernode.settimeout(DEFAULT_TIMEOUT)
        bob = start_device(cluster, "bob")
        reply = bob.run_command("list_contacts")
        assert reply["cached"] and [contact["user"] for contact in reply["contacts"]] == ["ann"]
        assert supernode.recvfrom(1500)[1][1] == port
    bob.stop_process()
    assert old_runs and read_past_runs(directory)[:-1] == old_runs


def check_changed_network(cluster: Cluster) -> None:
    cluster.replicas[0].wipe_disk()
    start_replicas(cluster.replicas)
    # Only the configuration that the device has stored names the replicas.
    network_file = cluster.directory / "network.toml"
    network_file.write_text(replace_toml_value(network_file.read_text(), "replicas",
                                               [f"{cluster.subnet}.9:{CLIENT_PORT}"]))
    peer = start_device(cluster, "user0")
    peer.wait_for_event("signed_in")
    reply = peer.run_command("list_contacts")
    assert not reply.get("cached")
    assert {contact["user"] for contact in reply["contacts"]} == set(IMPORTED_USERS[1:10])
    run_successfully("rotate-keys", "finish", "--config", cluster.replicas[0].config_file)
    assert is_reload_accepted(cluster.replicas[0])


def check_witness_network(directory: Path) -> None:
    extract_archive(directory, "0.3-witnesses")
    network_file = directory / "network/network.toml"
    admin = Admin(network_file.parent)

    def get_witness_status() -> Message:
        output = run_cedarline("status", "--json", "--network", network_file).stdout
        return json.loads(output)["witnesses"] or {}

    with contextlib.ExitStack() as stack:
        for path in directory.glob("network/replica-*/replica.toml"):
            stack.enter_context(run_process_group([CEDARLINE, "directory", "--config", path],
                                                  path.with_name("replica.log"), directory))
        # The stored roster is in force, although its members are gone.
        wait_until(lambda: get_witness_status().get("blocked_takeover_share") == 1)
        admin.run_command("end-lease-wait", "--accept-stale-rings")
        ann, bob = (Peer(network_file, directory / user) for user in ("ann", "bob"))
        for peer in (ann, bob):
            stack.callback(peer.stop_process)
            peer.wait_for_event("signed_in")
        assert bob.get_status()["presence"] == "invisible"
        assert bob.run_command("list_contacts")["blocked_users"] == ["zoe"]
        assert ann.run_command("list_contacts")["contacts"][0]["display_name"] == "Bob"
        # The report of this call was in ann's state directory.
        wait_until(lambda: admin.run_command("export-account", "zoe")["missed_calls"])


def test_rosters_and_queued_reports_open(tmp_path: Path) -> None:
    check_in_namespace(tmp_path, "0.3-witnesses")


def check_in_namespace(directory: Path, archive_name: str) -> None:
    """There, the stored port is free, and the subnet is that of the archive's signed addresses."""
    run_in_namespaces("sh", "-c", 'ip link set lo up && "$@"', "-", sys.executable, __file__,
                      directory, archive_name)


@pytest.mark.parametrize("version", VERSIONS)
def test_device_keeps_its_port_caches_and_uptime_history(tmp_path: Path, version: str) -> None:
    check_in_namespace(tmp_path, version)


@pytest.mark.parametrize("version", VERSIONS[1:])
def test_added_replicas_and_an_unfinished_rotation_open(tmp_path: Path, version: str) -> None:
    check_in_namespace(tmp_path, f"{version}-changed")


def test_upgrade_steps_of_the_changelog_retire_the_old_keys(old_cluster: Cluster) -> None:
    start_replicas(old_cluster.replicas)
    overlay = Overlay(old_cluster)
    ann = overlay.start_device("ann")
    ann.wait_for_event("signed_in")
    for command in re.findall(r"^ *cedarline (.*) --config \S+$", CHANGELOG.read_text(), re.M):
        overlay.publish(*command.split())
    assert (old_cluster.directory / "signing-key.toml").stat().st_mode & 0o777 == 0o600
    overlay.rotate_keys()

    # This device has been off since release 0.1.
    bob = overlay.start_device("bob")
    wait_until(lambda: bob.get_status()["supernodes"])
    connect_call(ann, bob)
    for form in ("NFD", "NFC"):
        overlay.start_device(form).run_command(
            "sign_in", user="zoe", password=unicodedata.normalize(form, DECOMPOSED_PASSWORD))


@pytest.mark.parametrize("command", [["sign-network"], ["rotate-keys", "begin"]])
def test_first_signing_refuses_an_outdated_address(old_cluster: Cluster,
                                                   command: list[str]) -> None:
    start_replicas(old_cluster.replicas)
    first, _, moved = old_cluster.replicas
    network_file = first.directory / "network.toml"
    outdated_text = network_file.read_text().replace(f"{moved.host}:", f"{old_cluster.subnet}.9:")
    network_file.write_text(outdated_text)
    result = run_cedarline(*command, "--config", first.config_file)
    assert result.returncode == 2 and f"{old_cluster.subnet}.9:" in result.stderr
    assert network_file.read_text() == outdated_text
    run_successfully("sign-network", "--config", first.config_file, "--replica",
                     *(f"{replica.host}:{CLIENT_PORT}" for replica in old_cluster.replicas))


@for_each_version
def test_history_is_checked_with_the_same_result(old_cluster: Cluster) -> None:
    run_successfully("check", old_cluster.directory / "history")
    report = load_report(old_cluster.directory / "history")
    expected = json.loads((old_cluster.directory / "expected-report.json").read_text())
    for metric in ("call_failure_rate", "ring_latency_p50"):
        assert report["samples"][metric] == expected["samples"][metric] > 0
        assert report["metrics"][metric] == expected["metrics"][metric]


if __name__ == "__main__" and "-witnesses" in sys.argv[2]:
    check_witness_network(Path(sys.argv[1]))
elif __name__ == "__main__":
    with open_archive(Path(sys.argv[1]), sys.argv[2]) as opened_cluster:
        (check_changed_network if "-changed" in sys.argv[2] else check_device_files)(opened_cluster)
