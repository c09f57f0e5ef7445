"""Files of release 0.1 and of commit ff51f76 open whole. create_upgrade_fixture.py made them."""

import json
import re
import shutil
import subprocess
import unicodedata
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import CLIENT_PORT, Cluster, start_replicas
from create_upgrade_fixture import (BACKED_UP_CONTACTS, DECOMPOSED_PASSWORD, FINAL_CONTACTS,
                                    IMPORTED_USERS, RECOVERED_CONTACTS)
from driver import (REPOSITORY, Peer, connect_call, load_report, run_cedarline, run_successfully,
                    wait_until)
from overlay import Overlay

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures"
CHANGELOG = REPOSITORY / "CHANGELOG.md"
for_each_version = pytest.mark.parametrize("old_cluster", ["0.1", "ff51f76"], indirect=True)


@pytest.fixture
def old_cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """The fixture's stopped replicas, moved to the loopback addresses of this test process."""
    archive = FIXTURE_DIRECTORY / f"{getattr(request, 'param', '0.1')}.tar.zst"
    with Cluster(tmp_path) as cluster:
        shutil.rmtree(tmp_path)
        tmp_path.mkdir()
        subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
        for path in [tmp_path / "network.toml", *tmp_path.glob("replica-*/*.toml")]:
            path.write_text(re.sub(r"127\.1\.\d+", cluster.subnet, path.read_text()))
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


@pytest.mark.parametrize("old_cluster", ["ff51f76"], indirect=True)
def test_restore_of_the_old_program_raises_the_epochs(old_cluster: Cluster) -> None:
    for replica in old_cluster.replicas:
        replica.wipe_disk()
        (replica.directory / "data-restored").rename(replica.data_directory)
    start_replicas(old_cluster.replicas)
    assert old_cluster.start_peer(old_cluster.replicas[0]).sign_in("ann")["epoch"] > 1_000_000
    check_accounts(old_cluster, BACKED_UP_CONTACTS)


@pytest.mark.parametrize("old_cluster", ["ff51f76"], indirect=True)
def test_recovery_of_the_old_program_outranks_the_excluded_disks(old_cluster: Cluster) -> None:
    survivor = old_cluster.replicas[2]
    survivor.wipe_disk()
    (survivor.directory / "data-recovered").rename(survivor.data_directory)
    start_replicas(old_cluster.replicas)
    check_accounts(old_cluster, RECOVERED_CONTACTS)


@for_each_version
def test_devices_resume_without_a_password(old_cluster: Cluster) -> None:
    start_replicas(old_cluster.replicas)
    for expected_epoch in (2, 3):
        ann, bob = (start_device(old_cluster, user) for user in ("ann", "bob"))
        for peer in (ann, bob):
            peer.wait_for_event("signed_in", epoch=expected_epoch)
        check_account_of_ann(ann, FINAL_CONTACTS)
        assert bob.get_status()["presence"] == "invisible"
        for peer in (ann, bob):
            peer.stop_process()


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
