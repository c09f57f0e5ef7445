"""A store whose checksums hold, but whose contents differ from the other replicas'."""

import shutil
import subprocess
import time

import pytest

from cluster import Cluster, Replica, kill_replicas, start_replicas
from driver import run_cedarline, run_successfully, wait_until
from mock_disk import TEST_PROGRAMS
from test_resize import request_addition


def erase_account(replica: Replica, as_entry: bool = False) -> None:
    """With as_entry, the store looks as if a wrongly applied entry had erased the account."""
    subprocess.check_call([TEST_PROGRAMS / "erase_account", replica.data_directory / "store",
                           "user1999", *(["--as-entry"] if as_entry else [])])


@pytest.mark.parametrize("as_entry", [False, True])
def test_differing_store_answers_no_client(cluster: Cluster, as_entry: bool) -> None:
    leader, _, faulty = cluster.list_leader_first()
    cluster.write_contacts(faulty)
    # The next periodic comparison is then 5 s away.
    confirmation_count = leader.get_metric("digest_confirmations_total")
    wait_until(lambda: leader.get_metric("digest_confirmations_total") > confirmation_count)
    faulty.stop_process()
    erase_account(faulty, as_entry)
    faulty.start_process()
    faulty.wait_for_state("serving")
    cluster.start_peer(faulty).sign_in("user1999")
    assert list(faulty.data_directory.glob("replaced-*"))


def test_uncertified_store_neither_serves_nor_is_copied(cluster: Cluster) -> None:
    # Replica 2 tries replica 0 first.
    faulty, _, absent = cluster.replicas
    cluster.write_contacts(faulty)
    absent.wipe_disk()
    wait_until(lambda: faulty.get_metric("participants") == 2)
    faulty.stop_process()
    erase_account(faulty)
    faulty.start_process()
    faulty.wait_for_state("serving")
    assert faulty.count_events("store_corrupt")
    cluster.start_peer(faulty).sign_in("user1999")
    backup = cluster.directory / "backup"
    run_successfully("backup", "--config", faulty.config_file, "--out", backup)
    absent.start_process()
    absent.wait_for_state("serving")
    cluster.start_peer(absent).sign_in("user1999")
    assert list(faulty.data_directory.glob("replaced-*"))

    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        run_successfully("restore", "--replace", "--config", replica.config_file, "--from", backup)
    start_replicas(cluster.replicas)
    cluster.start_peer(faulty).sign_in("user1999")


def test_disputed_stores_neither_serve_nor_are_copied(cluster: Cluster) -> None:
    faulty, sound, absent = cluster.replicas
    cluster.write_contacts(faulty)
    absent.wipe_disk()
    wait_until(lambda: faulty.get_metric("participants") == 2)
    faulty.stop_process()
    erase_account(faulty, as_entry=True)
    faulty.start_process()
    for replica in (faulty, sound):
        replica.wait_for_state("state digest")
    absent.start_process()
    mismatch_count = sound.count_events("digest_mismatch")
    wait_until(lambda: sound.count_events("digest_mismatch") > mismatch_count + 20)
    assert not any(replica.get_health().get("is_serving") for replica in cluster.replicas)
    assert not (absent.data_directory / "store").exists()
    backup = cluster.directory / "backup"
    assert run_cedarline("backup", "--config", str(faulty.config_file),
                         "--out", str(backup)).returncode != 0


def copy_differing_store(cluster: Cluster, log_retention_mib: int = 128) -> None:
    """Replica 1 downloads the differing store of replica 0, while replica 2 is stopped."""
    faulty, copy, sound = cluster.replicas
    cluster.write_contacts(faulty)
    sound.stop_process()
    wait_until(lambda: all(replica.get_metric("participants") == 2 for replica in (faulty, copy)))
    kill_replicas([faulty, copy])
    erase_account(faulty, as_entry=True)
    shutil.rmtree(copy.data_directory / "store")
    for replica in (faulty, copy):
        replica.set_config_value("log_retention_mib", log_retention_mib)
    start_replicas([faulty, copy])


def test_copy_of_an_unconfirmed_store_outvotes_no_other(cluster: Cluster) -> None:
    faulty, copy, sound = cluster.replicas
    copy_differing_store(cluster)
    copy.stop_process()
    start_replicas([copy])
    sound.start_process()
    wait_until(lambda: sound.count_events("digest_mismatch") > 5
               or sound.count_events("store_corrupt"))
    assert not sound.count_events("store_corrupt")
    for replica in (faulty, copy):
        replica.wait_for_state("state digest")

    # The sound store will have to apply reports of the differing one after that has been removed.
    sound.stop_process()
    revision = faulty.get_metric("durable_revision")
    # The metric lags by up to 1 s, in which the dispute adds about 20 entries.
    wait_until(lambda: faulty.get_metric("durable_revision") > revision + 30)

    # The manual's remedy for ReplicasDisagree. The copies then confirm each other.
    kill_replicas(cluster.replicas)
    for replica in (faulty, copy):
        shutil.rmtree(replica.data_directory / "store")
    start_replicas(cluster.replicas)
    cluster.start_peer(faulty).sign_in("user1999")
    wait_until(lambda: all(replica.get_metric("digest_confirmations_total") > 0
                           for replica in cluster.replicas))


def test_unconfirmed_store_is_not_backed_up_and_keeps_its_log(cluster: Cluster) -> None:
    faulty, _, sound = cluster.replicas
    copy_differing_store(cluster, log_retention_mib=0)
    backup = cluster.directory / "backup"
    command = ["backup", "--config", str(faulty.config_file), "--out", str(backup)]
    start_time = time.monotonic()
    result = run_cedarline(*command)
    assert result.returncode != 0 and "--allow-unconfirmed" in result.stderr
    assert not backup.exists()
    run_successfully(*command, "--allow-unconfirmed")

    # The leader trims the log every 2 s.
    time.sleep(max(0, start_time + 4 - time.monotonic()))
    sound.start_process()
    wait_until(lambda: sound.count_events("digest_mismatch")
               or sound.count_events("transfer_started"))
    assert not sound.count_events("transfer_started")


def test_stores_are_confirmed_during_an_addition(cluster: Cluster) -> None:
    *remaining, absent = cluster.replicas
    added = request_addition(cluster, 5)
    absent.stop_process()
    wait_until(lambda: all(replica.get_metric("participants") == 2 for replica in remaining))
    kill_replicas(remaining)
    start_replicas(remaining)
    start_replicas(added)
    wait_until(lambda: remaining[0].get_metric("replicas") == 5)
    run_successfully("backup", "--config", remaining[0].config_file,
                     "--out", cluster.directory / "backup")
    wait_until(lambda: all(replica.get_metric("digest_confirmations_total") > 0
                           for replica in remaining + added))


def outdate_sound_store(cluster: Cluster, as_entry: bool) -> None:
    """The log is trimmed past the store of replica 2 before that of replica 0 differs."""
    faulty, copy, sound = cluster.replicas
    for replica in cluster.replicas:
        replica.set_config_value("log_retention_mib", 0)
    kill_replicas(cluster.replicas)
    start_replicas(cluster.replicas)
    sound.stop_process()
    cluster.write_contacts(faulty)
    revision = faulty.get_metric("applied_revision")
    wait_until(lambda: all(replica.get_metric("trimmed_revision") >= revision
                           for replica in (faulty, copy)))
    # etcd commits that to its database within 0.5 s.
    time.sleep(1.5)
    kill_replicas(cluster.replicas)
    erase_account(faulty, as_entry)
    shutil.rmtree(copy.data_directory / "store")


def start_and_expect_refusal(cluster: Cluster) -> None:
    """The store of replica 0 is uncertified, and no other can follow the log."""
    for replica in cluster.replicas:
        replica.start_process()
    wait_until(lambda: cluster.replicas[0].count_events("store_corrupt"))
    deadline = time.monotonic() + 4
    while time.monotonic() < deadline:
        assert not any(replica.get_health().get("is_serving") for replica in cluster.replicas)
        time.sleep(0.1)
    assert not any(replica.count_events("transfer_started") for replica in cluster.replicas)


def test_store_that_an_unconfirmed_one_replaces_is_kept(cluster: Cluster) -> None:
    outdate_sound_store(cluster, as_entry=True)
    start_replicas(cluster.replicas)
    assert len(list(cluster.replicas[2].data_directory.glob("replaced-*/store/CURRENT"))) == 1


def test_uncertified_store_replaces_no_store_that_is_too_old_for_the_log(cluster: Cluster) -> None:
    outdate_sound_store(cluster, as_entry=False)
    start_and_expect_refusal(cluster)
    assert (cluster.replicas[2].data_directory / "store/CURRENT").exists()


def keep_only_differing_store(cluster: Cluster, as_entry: bool) -> None:
    faulty, *others = cluster.replicas
    cluster.write_contacts(faulty)
    for replica in cluster.replicas:
        replica.stop_process()
    erase_account(faulty, as_entry)
    for replica in others:
        shutil.rmtree(replica.data_directory / "store")


def test_last_store_answers_no_client_if_it_is_uncertified(cluster: Cluster) -> None:
    keep_only_differing_store(cluster, as_entry=False)
    start_and_expect_refusal(cluster)


@pytest.mark.xfail(strict=True, reason="no other store has applied that entry")
def test_last_store_answers_no_client_after_a_wrongly_applied_entry(cluster: Cluster) -> None:
    keep_only_differing_store(cluster, as_entry=True)
    for replica in cluster.replicas:
        replica.start_process()
    faulty = cluster.replicas[0]
    wait_until(lambda: faulty.count_events("store_corrupt")
               or faulty.get_health().get("is_serving"))
    assert faulty.count_events("store_corrupt")


def test_two_stores_that_differ_need_no_operator(cluster: Cluster) -> None:
    faulty, sound, empty = cluster.replicas
    cluster.write_contacts(faulty)
    empty.wipe_disk()
    wait_until(lambda: all(replica.get_metric("participants") == 2 for replica in (faulty, sound)))
    kill_replicas(cluster.replicas)
    erase_account(faulty)
    start_replicas([faulty, sound])
    cluster.start_peer(faulty).sign_in("user1999")
