"""The order of logins and the end of a replaced session, on real processes."""

import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import Cluster, kill_replicas, start_replicas
from driver import (DEFAULT_TIMEOUT, REPLY_DEADLINE, Network, connect_call, make_epoch,
                    make_password, read_clock, run_successfully)

TAKEOVER_DEADLINE = 5.0


@pytest.mark.parametrize("is_clone", [False, True], ids=["password", "cloned_state"])
def test_replaced_session_ends_although_the_new_device_dies_at_its_grant(
        network: Network, is_clone: bool) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    call_id = connect_call(ann, bob)
    if is_clone:
        shutil.copytree(network.directory / "bob", network.directory / "second-device")
    new_bob = network.start_peer("second-device")
    if not is_clone:
        new_bob.send_request("sign_in", user="bob", password=make_password("bob"))
    new_bob.wait_for_event("signed_in", REPLY_DEADLINE)
    new_bob.stop_process(signal.SIGKILL)

    # To the directory, the resume of a copy is a restart. The original may tell ann first.
    reasons = {"superseded", "remote_restarted"} if is_clone else {"superseded"}
    assert ann.wait_for_event("call_ended", TAKEOVER_DEADLINE, call_id=call_id)["reason"] in reasons
    if is_clone:
        bob.wait_for_event("sign_in_refused", TAKEOVER_DEADLINE, error="stale_state")
    else:
        bob.wait_for_event("superseded", TAKEOVER_DEADLINE)
    assert not bob.try_command("set_presence", presence="away")["ok"]


def test_party_ends_the_call_of_a_frozen_replaced_device(network: Network) -> None:
    ann, bob = network.start_user("ann"), network.start_user("bob")
    call_id = connect_call(ann, bob)
    new_ann = network.start_peer("second-device")
    ann.process.send_signal(signal.SIGSTOP)
    new_ann.sign_in("ann")
    new_ann.stop_process(signal.SIGKILL)
    bob.wait_for_event("call_ended", TAKEOVER_DEADLINE, call_id=call_id, reason="superseded")


def test_login_during_a_reboot_of_all_replica_hosts_wins_when_it_is_repeated(
        network: Network) -> None:
    reboot = ["unshare", "--map-root-user", "--time", "--kill-child",
              f"--boottime={10 - int(read_clock())}"]
    if subprocess.run([*reboot, "true"], check=False).returncode != 0:
        pytest.skip("cannot create a time namespace")
    ann = network.start_user("ann")
    for replica in network.replicas:
        network.signal_node(replica)
    new_ann = network.start_peer("second-device")
    assert not new_ann.try_command("sign_in", user="ann", password=make_password("ann"))["ok"]
    for replica in network.replicas:
        replica["command"] = reboot + replica["command"]
        network.restart_node(replica)
    # The directory cannot tell it from a login that was cut off since before the first one.
    new_ann.wait_for_event("sign_in_refused", 6 * DEFAULT_TIMEOUT, error="login_order_unknown")
    assert ann.run_command("get_profile")
    new_ann.sign_in("ann")
    assert new_ann.get_status()["epoch"] == make_epoch(2)


def test_older_login_that_a_paused_replica_delays_loses(cluster: Cluster) -> None:
    leader, follower, _ = cluster.list_leader_first()
    older, newer = cluster.start_peer(follower), cluster.start_writer(leader)
    follower.signal_group(signal.SIGSTOP)
    older.send_request("sign_in", user="user1", password=make_password("user1"))
    older.get_status()
    time.sleep(1)
    newer.sign_in("user1")
    follower.signal_group(signal.SIGCONT)
    older.wait_for_event("sign_in_refused", 2 * DEFAULT_TIMEOUT, error="superseded")
    newer.run_command("get_profile")


def test_device_that_enrolled_after_the_backup_is_asked_for_its_password(
        cluster: Cluster, tmp_path: Path) -> None:
    first = cluster.replicas[0]
    cluster.start_peer(first).sign_in("user1")
    run_successfully("backup", "--config", first.config_file, "--out", tmp_path / "backup")
    device = cluster.start_peer(first)
    device.sign_in("user1")
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        replica.wipe_disk()
        run_successfully("restore", "--config", replica.config_file, "--from", tmp_path / "backup")
    start_replicas(cluster.replicas)

    assert device.try_command("get_profile")["error"] == "not_signed_in"
    refusal = device.wait_for_event("sign_in_refused")
    assert refusal["error"] == "not_signed_in" and "restored" in refusal["message"]
    assert not device.list_events("superseded")
    device.sign_in("user1")
