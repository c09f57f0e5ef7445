"""A store whose checksums hold, but whose contents differ from the other replicas'."""

import shutil
import subprocess

import pytest

from cluster import Cluster, Replica, kill_replicas, start_replicas
from driver import run_successfully, wait_until
from mock_disk import TEST_PROGRAMS


def erase_account(replica: Replica) -> None:
    subprocess.check_call([TEST_PROGRAMS / "erase_account", replica.data_directory / "store",
                           "user1999"])


def test_differing_store_answers_no_client(cluster: Cluster) -> None:
    leader, _, faulty = cluster.list_leader_first()
    cluster.write_contacts(faulty)
    # The next periodic comparison is then 5 s away.
    confirmation_count = leader.get_metric("digest_confirmations_total")
    wait_until(lambda: leader.get_metric("digest_confirmations_total") > confirmation_count)
    faulty.stop_process()
    erase_account(faulty)
    faulty.start_process()
    faulty.wait_for_state("serving")
    cluster.start_peer(faulty).sign_in("user1999")


def test_disputed_store_neither_serves_nor_is_copied(cluster: Cluster) -> None:
    # Replica 2 tries replica 0 first.
    faulty, _, absent = cluster.replicas
    cluster.write_contacts(faulty)
    absent.wipe_disk()
    wait_until(lambda: faulty.get_metric("participants") == 2)
    faulty.stop_process()
    erase_account(faulty)
    faulty.start_process()
    # Four requests are sent before the timeout.
    wait_until(lambda: faulty.count_events("digest_mismatch") > 5
               or faulty.get_health().get("state") == "serving")
    assert "state digest" in faulty.get_health()["state"]
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", faulty.config_file, "--out", backup)
    absent.start_process()
    faulty.wait_for_state("serving")
    cluster.start_peer(faulty).sign_in("user1999")
    assert list(faulty.data_directory.glob("replaced-*"))

    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        run_successfully("restore", "--replace", "--config", replica.config_file, "--from", backup)
    start_replicas(cluster.replicas)
    cluster.start_peer(faulty).sign_in("user1999")


def test_copy_of_an_unconfirmed_store_outvotes_no_other(cluster: Cluster) -> None:
    faulty, copy, sound = cluster.replicas
    cluster.write_contacts(faulty)
    sound.stop_process()
    wait_until(lambda: all(replica.get_metric("participants") == 2 for replica in (faulty, copy)))
    kill_replicas([faulty, copy])
    erase_account(faulty)
    shutil.rmtree(copy.data_directory / "store")
    start_replicas([faulty, copy])
    copy.stop_process()
    start_replicas([copy])
    sound.start_process()
    wait_until(lambda: sound.count_events("digest_mismatch") > 5
               or sound.count_events("store_corrupt"))
    assert not sound.count_events("store_corrupt")
    for replica in (faulty, copy):
        replica.wait_for_state("state digest")

    # The manual's remedy for ReplicasDisagree. The copies then confirm each other.
    kill_replicas(cluster.replicas)
    for replica in (faulty, copy):
        shutil.rmtree(replica.data_directory / "store")
    start_replicas(cluster.replicas)
    cluster.start_peer(faulty).sign_in("user1999")
    wait_until(lambda: all(replica.get_metric("digest_confirmations_total") > 0
                           for replica in cluster.replicas))


@pytest.mark.xfail(strict=True, reason="no other store exists to compare it with")
def test_last_store_answers_no_client_if_it_differs(cluster: Cluster) -> None:
    faulty, *others = cluster.replicas
    cluster.write_contacts(faulty)
    for replica in cluster.replicas:
        replica.stop_process()
    erase_account(faulty)
    for replica in others:
        shutil.rmtree(replica.data_directory / "store")
    start_replicas(cluster.replicas)
    cluster.start_peer(faulty).sign_in("user1999")


@pytest.mark.xfail(strict=True, reason="nothing shows which of the two stores is sound")
def test_two_stores_that_differ_need_no_operator(cluster: Cluster) -> None:
    faulty, sound, empty = cluster.replicas
    cluster.write_contacts(faulty)
    empty.wipe_disk()
    wait_until(lambda: all(replica.get_metric("participants") == 2 for replica in (faulty, sound)))
    kill_replicas(cluster.replicas)
    erase_account(faulty)
    for replica in (faulty, sound):
        replica.start_process()
    wait_until(lambda: sound.count_events("digest_mismatch") > 20)
    assert sound.get_health()["is_serving"]
