"""`cedarline load` against real replicas."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import (RECOVERY_TIMEOUT, Cluster, kill_replicas, start_replicas,
                     wait_until_serving)
from driver import CEDARLINE, Message, run_cedarline, run_successfully, wait_until

ACCOUNTS_OPTION = "--accounts=4000"
KINDS = ["resume", "password_sign_in", "contact_write", "permit", "list_read"]
# permit_wait of src/base/constants.hpp.
PERMIT_WAIT_SECONDS = 3.1


@pytest.fixture(name="cluster")
def create_cluster(tmp_path: Path) -> Iterator[Cluster]:
    with Cluster(tmp_path) as cluster:
        run_successfully("load-import", ACCOUNTS_OPTION, "--contacts-mean=10",
                         *(f"--config={replica.config_file}" for replica in cluster.replicas))
        yield cluster


class Generator:
    def __init__(self, cluster: Cluster, *arguments: str, seconds: int = 2,
                 user_count: int = 2000) -> None:
        self.process = cluster.enter_context(subprocess.Popen(
            [CEDARLINE, "load", f"--network={cluster.directory / 'network.toml'}", ACCOUNTS_OPTION,
             f"--users={user_count}", "--sign-ins=400", "--password-share=0.2", "--writes=100",
             "--permits=20", "--list-reads=20", f"--seconds={seconds}", "--wait-for-start",
             *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cluster.callback(self.process.kill)
        assert self.process.stdout
        enrolment = next(event for event in map(json.loads, self.process.stdout)
                         if event["event"] == "enrolled")
        assert enrolment["password_sign_in"]["succeeded"] == 2000

    def start_load(self) -> None:
        print(file=self.process.stdin, flush=True)

    def read_events(self) -> dict[str, Message]:
        lines = self.process.communicate(timeout=60)[0].splitlines()
        return {message["event"]: message for message in map(json.loads, lines)}


@pytest.mark.parametrize("thread_count", [1, 4])
def test_two_instances_get_correct_answers_while_the_leader_is_killed(
        cluster: Cluster, thread_count: int) -> None:
    for replica in cluster.replicas:
        replica.set_config_value("threads", thread_count)
    start_replicas(cluster.replicas)
    generators = [Generator(cluster, "--instances=2", f"--instance={index}", "--threads=2")
                  for index in range(2)]
    for generator in generators:
        generator.start_load()
    cluster.list_leader_first()[0].stop_process()
    for generator in generators:
        events = generator.read_events()
        assert generator.process.returncode == 0
        for kind in KINDS:
            counts = events["measured"][kind]
            assert counts["answered_within_5s"] == 1, (kind, counts)
        assert events["read_back"]["list_read"]["succeeded"] > 0
        assert events["interval"]["start_s"] == 1


def test_long_lists_are_read_in_time_while_a_replica_is_down(tmp_path: Path) -> None:
    with Cluster(tmp_path) as cluster:
        run_successfully("load-import", ACCOUNTS_OPTION, "--contacts-mean=400",
                         *(f"--config={replica.config_file}" for replica in cluster.replicas))
        start_replicas(cluster.replicas)
        generator = Generator(cluster)
        cluster.list_leader_first()[-1].stop_process()
        counts = generator.read_events()["measured"]["list_read"]
        assert counts["succeeded"] == counts["offered"] > 0


def test_threads_share_the_sign_in_capacity(cluster: Cluster) -> None:
    for replica in cluster.replicas:
        replica.set_config_value("threads", 4)
    start_replicas(cluster.replicas)
    hold_end_time = time.monotonic() + PERMIT_WAIT_SECONDS
    generator = Generator(cluster)
    for replica in cluster.replicas:
        replica.set_config_value("sign_in_capacity", 90)
        wait_until(lambda: replica.get_metric("admission_rate") == 30)
    # A replica that has just started holds its grants, and the next one would refuse their copies.
    time.sleep(max(hold_end_time - time.monotonic(), 0))
    measured = generator.read_events()["measured"]
    granted_count = measured["resume"]["succeeded"] + measured["password_sign_in"]["succeeded"]
    assert 90 < granted_count < 90 * (measured["elapsed_s"] + 1)


def test_lost_sign_ins_are_wrong_answers(cluster: Cluster) -> None:
    start_replicas(cluster.replicas)
    for replica in cluster.replicas:
        replica.copy_disk()
    generator = Generator(cluster)
    kill_replicas(cluster.replicas)
    for replica in cluster.replicas:
        replica.roll_back_disk()
    start_replicas(cluster.replicas)
    assert generator.read_events()["measured"]["resume"]["wrong"] > 0
    assert generator.process.returncode == 1


def test_emulated_supernodes_answer_notices_and_directives(cluster: Cluster) -> None:
    start_replicas(cluster.replicas)
    generator = Generator(cluster, "--supernodes=80", "--candidates=20",
                          f"--supernode-ip={cluster.subnet}.10", seconds=120, user_count=2100)
    generator.start_load()
    assert generator.process.stdout
    missing_counts = {"takeover_notices", "witness_directives"}
    replica = cluster.replicas[0]
    for event in map(json.loads, generator.process.stdout):
        assert event.get("role_report", {}).get("wrong", 0) == 0
        missing_counts -= {name for name in missing_counts if event.get(name, 0) > 0}
        if not missing_counts and replica.get_metric("supernodes") == 80:
            return
    pytest.fail(f"the load ended without 80 supernodes, or with none of {missing_counts}")


def test_more_users_than_accounts_is_refused(cluster: Cluster) -> None:
    result = run_cedarline("load", "--network", cluster.directory / "network.toml",
                           ACCOUNTS_OPTION, "--users=4001", "--sign-ins=1")
    assert result.returncode == 2 and "--users is 4001" in result.stderr


def test_lagging_replica_redirects_its_clients_until_it_has_caught_up(cluster: Cluster) -> None:
    start_replicas(cluster.replicas)
    generator = Generator(cluster)
    follower = cluster.list_leader_first()[1]
    [etcd_pid] = follower.list_child_pids()
    os.kill(etcd_pid, signal.SIGSTOP)
    wait_until(lambda: follower.get_metric("lagging") == 1)
    assert "lagging" in follower.get_health()["state"] and follower.get_metric("serving") == 0
    datagram_count = follower.get_metric("datagrams_total")
    measured = generator.read_events()["measured"]
    assert all(measured[kind]["answered_within_5s"] == 1 for kind in KINDS)
    # Only the requests that are not redirected reach this counter.
    assert follower.get_metric("datagrams_total") - datagram_count < 100
    os.kill(etcd_pid, signal.SIGCONT)
    wait_until(lambda: follower.get_metric("lagging") == 0)
    wait_until_serving([follower])


def test_leader_with_a_slow_disk_resigns(cluster: Cluster) -> None:
    start_replicas(cluster.replicas)
    Generator(cluster, seconds=60).start_load()
    leader = cluster.list_leader_first()[0]
    [etcd_pid] = leader.list_child_pids()
    # The delay is below the election timeout, so the followers keep their leader.
    tracer = cluster.enter_context(subprocess.Popen(
        ["strace", "--quiet=all", "--follow-forks", f"--attach={etcd_pid}", "--output=/dev/null",
         "--trace=fdatasync", "--inject=fdatasync:delay_enter=150ms"]))
    cluster.callback(tracer.terminate)
    wait_until(lambda: not leader.get_health()["is_leader"], RECOVERY_TIMEOUT)
