"""A replica that downloads a store, or applies a long log, makes lasting progress."""

import signal
import subprocess
import time
from pathlib import Path

from cluster import RECOVERY_TIMEOUT, Cluster, start_replicas, wait_until_serving
from driver import CEDARLINE, run_successfully, wait_until

ACCOUNTS_OPTION = "--accounts=10000"


def import_load_accounts(cluster: Cluster) -> None:
    run_successfully("load-import", ACCOUNTS_OPTION, "--users=500",
                     *(f"--config={replica.config_file}" for replica in cluster.replicas))


def test_download_that_the_log_has_passed_keeps_its_files(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        receiver, *others = cluster.replicas
        receiver.set_config_value("transfer_mib_per_second", 1)
        for replica in others:
            replica.set_config_value("log_retention_mib", 0)
        cluster.import_accounts(50_000)
        start_replicas(cluster.replicas)
        cluster.write_contacts(receiver)
        receiver.wipe_disk()
        receiver.start_process()
        wait_until(lambda: any(path.stat().st_size > 500_000
                               for path in receiver.data_directory.glob("scratch/store/*.sst")),
                   RECOVERY_TIMEOUT)
        receiver.signal_group(signal.SIGSTOP)
        first = receiver.list_events("checkpoint_offered")[-1]
        cluster.write_contacts(others[0])
        wait_until(lambda: all(replica.get_metric("trimmed_revision") > first["revision"]
                               for replica in others), RECOVERY_TIMEOUT)
        receiver.signal_group(signal.SIGCONT)
        cluster.check_durability()
        last = receiver.list_events("checkpoint_offered")[-1]
        assert last["revision"] > first["revision"]
        assert last["missing_size"] < first["missing_size"] - 400_000
        assert receiver.count_events("transfer_finished") == 1
        cluster.start_peer(receiver).sign_in("user49999")


def test_store_behind_the_trimmed_log_keeps_its_table_files(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        import_load_accounts(cluster)
        for replica in cluster.replicas:
            replica.set_config_value("log_retention_mib", 0)
        start_replicas(cluster.replicas)
        leader, follower, _ = cluster.list_leader_first()
        follower.stop_process()
        revision = leader.get_health()["applied_revision"]
        wait_until(lambda: leader.get_metric("trimmed_revision") > revision + 1, RECOVERY_TIMEOUT)
        start_replicas([follower])
        store_size = sum(path.stat().st_size
                         for path in follower.data_directory.glob("store/*.sst"))
        assert follower.list_events("checkpoint_offered")[0]["missing_size"] < store_size / 4


def test_scan_that_the_log_has_passed_is_repeated_only_after_the_open(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        receiver, *others = cluster.replicas
        receiver.set_config_value("transfer_mib_per_second", 1)
        for replica in others:
            replica.set_config_value("log_retention_mib", 0)
        cluster.import_accounts()
        start_replicas(cluster.replicas)
        receiver.wipe_disk()
        # The scan begins by locking the downloaded store.
        lock_file = receiver.data_directory / "scratch/store/LOCK"
        receiver.command_prefix = ["strace", "--quiet=all", "--follow-forks", "--output=/dev/null",
                                   "--daemonize=pgroup", f"--trace-path={lock_file}",
                                   "--inject=openat:signal=STOP:when=1"]
        verification_count = receiver.count_events("store_verified")
        receiver.start_process()
        wait_until(lock_file.exists, RECOVERY_TIMEOUT)
        revision = receiver.list_events("checkpoint_offered")[-1]["revision"]
        cluster.write_contacts(others[0])
        wait_until(lambda: all(replica.get_metric("trimmed_revision") > revision
                               for replica in others), RECOVERY_TIMEOUT)
        receiver.signal_group(signal.SIGCONT)
        cluster.check_durability()
        assert receiver.count_events("checkpoint_offered") > 1
        wait_until(lambda: receiver.count_events("store_verified") > verification_count)


def test_receiver_with_a_failing_disk_costs_its_sources_few_checkpoints(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        receiver, *others = cluster.replicas
        cluster.import_accounts()
        start_replicas(cluster.replicas)
        receiver.wipe_disk()
        failing_file = receiver.data_directory / "scratch/store/CURRENT"
        receiver.command_prefix = ["strace", "--quiet=all", "--follow-forks", "--output=/dev/null",
                                   "--daemonize=pgroup", f"--trace-path={failing_file}",
                                   "--inject=openat:error=EIO"]
        offer_count = receiver.count_events("checkpoint_offered")
        receiver.start_process()
        wait_until(lambda: receiver.count_events("checkpoint_offered") >= offer_count + 5,
                   RECOVERY_TIMEOUT)
        time.sleep(5)
        assert receiver.count_events("checkpoint_offered") <= offer_count + 6
        assert sum(len(list(replica.data_directory.glob("scratch/export-*")))
                   for replica in others) <= 1


def test_long_log_is_applied_from_a_copy_of_the_database(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        import_load_accounts(cluster)
        for replica in cluster.replicas:
            replica.set_config_value("batch_interval_ms", 1)
        start_replicas(cluster.replicas)
        leader, follower, _ = cluster.list_leader_first()
        follower.stop_process()
        revision = leader.get_health()["applied_revision"]
        generator = cluster.enter_context(subprocess.Popen(
            [CEDARLINE, "load", f"--network={tmp_path / 'network.toml'}", ACCOUNTS_OPTION,
             "--users=500", "--writes=1000", "--seconds=120"], stdout=subprocess.DEVNULL))
        cluster.callback(generator.kill)
        wait_until(lambda: leader.get_health()["applied_revision"] > revision + 4000, 120)
        generator.kill()
        follower.start_process()
        wait_until_serving([follower])
        wait_until(lambda: follower.get_metric("digest_confirmations_total") > 0)
        assert follower.count_events("backlog_copied") == 1
        for event in ("backlog_copy_failed", "transfer_started", "digest_mismatch"):
            assert not follower.count_events(event)
        assert not (follower.data_directory / "scratch/backlog.db").exists()
