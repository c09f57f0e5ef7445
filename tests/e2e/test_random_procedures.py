"""The real commands in a seeded order, between crashes and outdated or foreign machines.

CEDARLINE_PROCEDURE_SEEDS="FIRST END" selects other seeds, and CEDARLINE_PROCEDURE_COUNTS="3 4 6"
other replica counts, of which a run starts with the first. RandomProceduresTest runs far more seeds
in simulated time, but on models of the commands, and without keys.
"""

import os
import random
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from cluster import (CLIENT_PORT, WRITER, Cluster, Replica, kill_replicas, start_replicas,
                     wait_until_serving)
from driver import run_cedarline, run_successfully
from test_histories import create_backup, make_restore_command
from test_key_files import KEY_FILE, STEPS, is_reload_accepted
from test_resize import add_replicas, grow_by_restore, remove_replicas, shrink_by_restore

SEEDS = range(*map(int, os.environ.get("CEDARLINE_PROCEDURE_SEEDS", "0 1").split()))
REPLICA_COUNTS = list(map(int, os.environ.get("CEDARLINE_PROCEDURE_COUNTS", "3 1 5").split()))
SIGNED_FILES = (KEY_FILE, "network.toml")
WRITE_INTERVAL = 0.2


def copy_directory(source: Path, target: Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


class ProcedureRun:
    """Each procedure starts with serving replicas, and ends with running ones."""

    def __init__(self, cluster: Cluster, foreign_data: Path, seed: int) -> None:
        self.cluster = cluster
        self.replicas = cluster.replicas
        self.foreign_data = foreign_data
        self.random = random.Random(seed)
        self.backups: list[tuple[Path, set[str]]] = []
        self.machine_copies: dict[Path, list[Path]] = {}
        self.removed: list[Replica] = []
        self.epoch = 0

    def run_procedures(self) -> None:
        procedures = [self.back_up, self.restore_backup, self.recover_subset, self.change_count,
                      self.change_count, self.rotate_keys, self.roll_back_machines,
                      self.install_foreign_data, self.copy_machines]
        self.random.shuffle(procedures)
        for procedure in (self.back_up, self.copy_machines, *procedures):
            print(procedure.__name__, "with", len(self.replicas), "replicas")
            procedure()
            self.check_replicas()
            if self.random.random() < 0.5:
                with self.write_concurrently():
                    self.crash_replicas()
                self.check_replicas()

    def check_replicas(self) -> None:
        wait_until_serving(self.replicas)
        for replica in self.replicas:
            peer = self.cluster.start_peer(replica)
            epoch = peer.sign_in(WRITER)["epoch"]
            assert epoch > self.epoch
            self.epoch = epoch
            contacts = {entry["user"] for entry in peer.run_command("list_contacts")["contacts"]}
            assert self.cluster.acknowledged_contacts <= contacts
            peer.stop_process(signal.SIGKILL)

    @contextmanager
    def write_concurrently(self, replicas: list[Replica] | None = None) -> Iterator[None]:
        writer = self.cluster.start_writer(self.random.choice(replicas or self.replicas))
        assert self.cluster.try_write(writer)
        stop_event = threading.Event()

        def write_until_stopped() -> None:
            while not stop_event.wait(WRITE_INTERVAL):
                self.cluster.try_write(writer)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(write_until_stopped)
            try:
                yield
            finally:
                stop_event.set()
        future.result()
        writer.stop_process(signal.SIGKILL)

    def draw_subset(self, replicas: list[Replica], size_max: int) -> list[Replica]:
        return self.random.sample(replicas, self.random.randint(min(1, size_max), size_max))

    def list_other_replicas(self, replicas: list[Replica]) -> list[Replica]:
        return [replica for replica in self.replicas if replica not in replicas]

    def start_gradually(self, replicas: list[Replica]) -> None:
        for replica in replicas:
            replica.start_process()
            time.sleep(self.random.uniform(0, 0.5))

    def crash_replicas(self) -> None:
        """Removed replicas return too."""
        machines = self.replicas + self.removed
        crashed = self.draw_subset(machines, len(machines))
        kill_replicas(crashed)
        self.start_gradually(crashed)
        wait_until_serving([replica for replica in crashed if replica in self.replicas])
        wait_until_serving(self.replicas)

    def publish_configuration(self, *command: str) -> None:
        first, *others = self.replicas
        run_successfully(*command, "--config", first.config_file)
        for replica in others:
            for name in SIGNED_FILES:
                shutil.copy(first.directory / name, replica.directory / name)
        assert all(map(is_reload_accepted, self.replicas))
        shutil.copy(first.directory / "network.toml", self.cluster.directory)

    def back_up(self) -> None:
        with self.write_concurrently():
            contacts = self.cluster.acknowledged_contacts.copy()
            self.backups.append((create_backup(self.cluster, f"backup-{len(self.backups)}"),
                                 contacts))

    def restore_backup(self) -> None:
        backup, contacts = self.random.choice(self.backups)
        kill_replicas(self.replicas)
        for replica in self.random.sample(self.replicas, len(self.replicas)):
            run_successfully(*make_restore_command(replica, backup), "--replace")
            replica.start_process()
        self.cluster.acknowledged_contacts = contacts.copy()
        time.sleep(self.random.uniform(0, 1))
        self.crash_replicas()

    def recover_subset(self) -> None:
        excluded = self.draw_subset(self.replicas, len(self.replicas) - 1)
        if not excluded:
            return
        survivors = self.list_other_replicas(excluded)
        # Each replica has just shown these.
        applied_contacts = self.cluster.acknowledged_contacts.copy()
        self.cluster.write_contacts(excluded[0], 3)
        kill_replicas(self.replicas)
        self.start_gradually(survivors)
        if len(self.replicas) % 2 == 0 and len(excluded) == 1:
            wait_until_serving(survivors)
            self.start_gradually(excluded)
            return
        for replica in survivors:
            replica.wait_for_state("waiting for")
        result = run_cedarline("recover", "--config", survivors[0].config_file,
                               "--accept-data-loss", "--without",
                               *map(self.replicas.index, excluded))
        assert result.returncode == 0, result.stderr
        if "none is lost" not in result.stdout:
            self.cluster.acknowledged_contacts = applied_contacts
        wait_until_serving(survivors)
        with self.write_concurrently(survivors):
            self.start_gradually(excluded)

    def change_count(self) -> None:
        previous_count = len(self.replicas)
        count = self.random.choice(sorted(set(REPLICA_COUNTS) - {previous_count}))
        for replica in self.removed[:max(count - previous_count, 0)]:
            replica.stop_process()
            replica.config_file.unlink()  # It returns with its old data_dir.
            self.removed.remove(replica)
        with self.write_concurrently(self.replicas[:1]):
            if count == 1:
                self.removed[:0] = shrink_by_restore(self.cluster)
            elif previous_count == 1:
                grow_by_restore(self.cluster, count)
            elif count < previous_count:
                self.removed[:0] = remove_replicas(self.cluster, count)
            else:
                add_replicas(self.cluster, count)
        self.publish_configuration("sign-network", "--replica",
                                   *(f"{replica.host}:{CLIENT_PORT}" for replica in self.replicas))

    def rotate_keys(self) -> None:
        crash_step = self.random.choice(STEPS)
        with self.write_concurrently():
            for step in STEPS:
                self.publish_configuration("rotate-keys", step)
                if step == crash_step:
                    self.crash_replicas()

    def copy_machines(self) -> None:
        kill_replicas(self.replicas)
        for replica in self.replicas:
            copies = self.machine_copies.setdefault(replica.directory, [])
            copies.append(Path(f"{replica.directory}-copy-{len(copies)}"))
            copy_directory(replica.directory, copies[-1])
        self.start_gradually(self.replicas)

    def roll_back_machines(self) -> None:
        """They run with their outdated keys and addresses, until the operator replaces those."""
        candidates = [replica for replica in self.replicas
                      if replica.directory in self.machine_copies]
        outdated = self.draw_subset(candidates, (len(self.replicas) - 1) // 2)
        paths = [replica.directory / name for replica in outdated
                 for name in (*SIGNED_FILES, "replica.toml")]
        texts = [path.read_text() for path in paths]
        with self.write_concurrently(self.list_other_replicas(outdated)):
            kill_replicas(outdated)
            for replica in outdated:
                copy_directory(self.random.choice(self.machine_copies[replica.directory]),
                               replica.directory)
            self.start_gradually(outdated)
            time.sleep(self.random.uniform(1, 4))
            kill_replicas(outdated)
            for path, text in zip(paths, texts):
                path.write_text(text)
            self.start_gradually(outdated)

    def install_foreign_data(self) -> None:
        mistaken = self.draw_subset(self.replicas, (len(self.replicas) - 1) // 2)
        kill_replicas(self.replicas)
        for replica in mistaken:
            copy_directory(self.foreign_data, replica.data_directory)
        self.start_gradually(self.replicas)
        sound = self.list_other_replicas(mistaken)
        wait_until_serving(sound)
        with self.write_concurrently(sound):
            for replica in mistaken:
                replica.wait_for_state("another network")
                replica.wipe_disk()
                replica.start_process()


@pytest.mark.parametrize("seed", SEEDS)
def test_only_an_operator_loses_writes_and_epochs_rise(tmp_path: Path, seed: int) -> None:
    with Cluster(tmp_path / "foreign", 1) as foreign:
        start_replicas(foreign.replicas)
    with Cluster(tmp_path / "own", REPLICA_COUNTS[0]) as cluster:
        cluster.import_accounts()
        start_replicas(cluster.replicas)
        ProcedureRun(cluster, foreign.replicas[0].data_directory, seed).run_procedures()
