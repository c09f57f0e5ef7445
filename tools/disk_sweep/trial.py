"""One trial: writes, damage to the largest minority of disks, recovery and checks.

The seed fixes the schedule and the kind and target of each fault. A file's contents, and so the
damaged offset, also depend on timing.
"""

import random
import shutil
import time
import traceback
from pathlib import Path

from cluster import RECOVERY_TIMEOUT, Cluster, Replica, start_replicas, wait_until_serving
from disk_sweep.damage import Damage, list_files
from driver import Message, Peer, wait_until
from mock_disk import MockDisk, cut_power, read_used_bytes

ACCOUNT_COUNT = 1000
SCHEDULE_WEIGHTS = {"power_loss": 5, "restart": 1, "running": 2, "running_then_power_loss": 2}
CHECK_COUNTERS = ["store_scrubs_total", "log_scrubs_total", "digest_confirmations_total"]


class LostWriteError(Exception):
    pass


class Trial:
    def __init__(self, seed: int, replica_count: int | None) -> None:
        self.generator = generator = random.Random(seed)
        drawn_count = generator.choice([3, 3, 3, 3, 3, 5])
        self.replica_count = replica_count or drawn_count
        self.schedule, = generator.choices(list(SCHEDULE_WEIGHTS), list(SCHEDULE_WEIGHTS.values()))
        self.history = generator.choice(["first_start", "rejoined", "second_generation"])
        minority_size = (self.replica_count - 1) // 2
        indexes = generator.sample(range(self.replica_count), self.replica_count)
        if generator.random() < 0.5:
            # Replica 0 is the source of a seed if all logs are equally long.
            indexes.sort(key=bool)
        self.damages = {index: Damage(generator) for index in indexes[:minority_size]}
        # They miss the last writes, which then survive on one disk only.
        self.lagging_indexes = (indexes[minority_size:2 * minority_size]
                                if generator.random() < 0.4 else [])
        self.writer_index = indexes[-1]
        self.has_second_fault = generator.random() < 0.25
        # After the power loss, an even count first serves without this sound replica.
        self.missing_index = None
        if (self.replica_count % 2 == 0 and self.schedule == "power_loss"
                and not any(damage.is_whole_disk() for damage in self.damages.values())):
            self.missing_index = indexes[-2]

    def describe_plan(self) -> Message:
        return {"replicas": self.replica_count, "schedule": self.schedule, "history": self.history,
                "lagging": self.lagging_indexes, "has_second_fault": self.has_second_fault,
                "missing": self.missing_index,
                "damage": [{"replica": index, **damage.description}
                           for index, damage in self.damages.items()]}

    def run_on(self, cluster: Cluster) -> None:
        replicas = cluster.replicas
        disks = [MockDisk(replica, index in self.damages and "error" in self.damages[index].kind)
                 for index, replica in enumerate(replicas)]
        faulty_disks = [disks[index] for index in self.damages]
        for replica in replicas:
            replica.set_config_value("scrub_interval_seconds", 1)
        cluster.import_accounts(ACCOUNT_COUNT)
        start_replicas(replicas)
        if self.history != "first_start":
            write_for(cluster, cluster.start_writer(replicas[self.writer_index]), 0.1)
            restarted = faulty_disks if self.history == "rejoined" else disks
            cut_power(restarted, self.generator.random())
            start_replicas([disk.replica for disk in restarted])

        # etcd commits its database every 0.5 s, stores sync every 1 s, and the log is trimmed
        # every 2 s.
        writer = cluster.start_writer(replicas[self.writer_index])
        write_for(cluster, writer, 2.2 * self.generator.random() ** 2)
        old_contents: dict[Path, bytes] = {}
        for disk in faulty_disks:
            with disk.pause_replica():
                old_contents |= {path: read_used_bytes(path)
                                 for path in list_files(disk.data_directory)}
        cut_power([disks[index] for index in self.lagging_indexes])
        write_for(cluster, writer, self.generator.uniform(0, 0.8))

        if not self.schedule.startswith("running"):
            cut_power(disks if self.schedule == "power_loss" else faulty_disks)
        for index, damage in self.damages.items():
            with disks[index].pause_replica():
                damage.apply_to(disks[index], old_contents)
        if self.missing_index is not None:
            present = [replica for index, replica in enumerate(replicas)
                       if index != self.missing_index]
            start_stopped_replicas(present)
            writer.process.kill()
            check_writes(cluster, present)
        start_stopped_replicas(replicas)
        if self.schedule == "running_then_power_loss":
            write_for(cluster, writer, self.generator.uniform(0, 1))
            cut_power(disks, self.generator.choice([0, self.generator.random()]))
            start_stopped_replicas(replicas)
        writer.process.kill()

        failed_disks = [disks[index] for index, damage in self.damages.items()
                        if damage.is_whole_disk()]
        if failed_disks:
            check_writes(cluster, [disk.replica for disk in disks if disk not in faulty_disks])
            for disk in failed_disks:
                disk.clear_fault()
        wait_until_repaired(replicas)
        check_writes(cluster, replicas)
        if self.has_second_fault:
            # It would exceed the minority if the repair were incomplete.
            cut_power(disks)
            repaired_count = len(faulty_disks)
            for replica in [disk.replica for disk in disks
                            if disk not in faulty_disks][-repaired_count:]:
                replica.wipe_disk()
            start_stopped_replicas(replicas)
            check_writes(cluster, replicas)


def start_stopped_replicas(replicas: list[Replica]) -> None:
    """A process that has exited by itself is not restarted."""
    for replica in replicas:
        if not replica.process:
            replica.start_process()


def write_for(cluster: Cluster, writer: Peer, duration: float) -> None:
    """Return just after an acknowledgement."""
    deadline = time.monotonic() + duration
    while not cluster.try_write(writer) or time.monotonic() < deadline:
        assert time.monotonic() < deadline + RECOVERY_TIMEOUT, "no write was acknowledged"
        time.sleep(0.01)


def wait_until_repaired(replicas: list[Replica]) -> None:
    """Wait until each replica serves, and has passed both scrubs and a digest comparison."""
    wait_until_serving(replicas)
    counts = {(replica, name): replica.get_metric(name)
              for replica in replicas for name in CHECK_COUNTERS}
    for (replica, name), count in counts.items():
        wait_until(lambda: replica.get_metric(name) > count, RECOVERY_TIMEOUT)
    wait_until_serving(replicas)


def check_writes(cluster: Cluster, replicas: list[Replica]) -> None:
    for replica in replicas:
        if lost_contacts := cluster.acknowledged_contacts - cluster.read_contacts(replica):
            raise LostWriteError(f"{replica.directory.name} lacks {len(lost_contacts)} writes")


def run_trial(output_directory: Path, replica_count: int | None, seed: int) -> Message:
    """Return the result. The files of a failed trial are kept."""
    directory = output_directory / f"seed-{seed}"
    shutil.rmtree(directory, ignore_errors=True)
    trial = Trial(seed, replica_count)
    result: Message = {"seed": seed, "outcome": "passed"}
    start_time = time.monotonic()
    with Cluster(directory, trial.replica_count) as cluster:
        try:
            trial.run_on(cluster)
        except Exception as error:
            result |= {"outcome": "lost_write" if isinstance(error, LostWriteError) else "failed",
                       "error": traceback.format_exc(),
                       "health": [replica.get_health() for replica in cluster.replicas]}
    reporting_indexes = [index for index, replica in enumerate(cluster.replicas)
                         if replica.log_file.exists()
                         and any(map(replica.count_events, ["store_corrupt", "log_damaged"]))]
    if result["outcome"] == "passed" and not set(reporting_indexes) <= set(trial.damages):
        result["outcome"] = "intact_disk_reported"
    if result["outcome"] == "passed":
        shutil.rmtree(directory)
    return result | trial.describe_plan() | {
        "acknowledged_writes": len(cluster.acknowledged_contacts),
        "reported_by": reporting_indexes, "seconds": round(time.monotonic() - start_time, 1)}
