"""Runs directory replicas as separate processes, and injects faults into them."""

import contextlib
import http.client
import json
import os
import re
import secrets
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterable
from pathlib import Path

import psutil

from driver import (CEDARLINE, Message, Peer, get_subnet, is_running, make_password,
                    run_successfully, wait_until)

CLIENT_PORT = 7400
PEER_PORT = CLIENT_PORT + 1
HEALTH_PORT = CLIENT_PORT + 4
UNUSED_PORT = CLIENT_PORT + 10
WRITER = "user0"
RECOVERY_TIMEOUT = 45.0


def replace_toml_value(text: str, key: str, value: object) -> str:
    result, count = re.subn(rf"^{key} = (\[[^]]*\]|.*)", f"{key} = {json.dumps(value)}", text,
                            flags=re.MULTILINE)
    assert count == 1, f"{key} occurs {count} times"
    return result


def wait_until_stopped(pids: list[int]) -> None:
    """After SIGSTOP, each thread still completes its system call, which may remove a file."""
    def has_active_thread(pid: int) -> bool:
        try:
            return any(psutil.Process(thread.id).status() not in (psutil.STATUS_STOPPED,
                                                                  psutil.STATUS_ZOMBIE)
                       for thread in psutil.Process(pid).threads())
        except psutil.NoSuchProcess:
            return is_running(pid)

    wait_until(lambda: not any(map(has_active_thread, pids)))


class Replica:
    def __init__(self, directory: Path, host: str) -> None:
        self.directory = directory
        self.host = host
        self.config_file = directory / "replica.toml"
        self.data_directory = directory / "data"
        self.log_file = directory / "replica.log"
        self.command_prefix: list[Path | str] = []
        self.process: subprocess.Popen[bytes] | None = None

    def preload_libraries(self, libraries: list[Path]) -> None:
        paths = ":".join(str(library.resolve(strict=True)) for library in libraries)
        self.command_prefix = ["env", f"LD_PRELOAD={paths}"]

    def start_process(self) -> None:
        assert not self.process
        command = [*self.command_prefix, CEDARLINE, "directory", "--config", self.config_file]
        # The signal follows the end of the starting thread, not that of its process.
        if threading.current_thread() is threading.main_thread():
            command = ["setpriv", "--pdeathsig=KILL", *command]
        with open(self.log_file, "ab") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> int | None:
        """Signal only the supervisor, and wait until its children have exited too."""
        if not self.process:
            return None
        try:
            child_pids = self.list_child_pids() if self.process.poll() is None else []
            self.process.send_signal(signal_number)
            status = self.process.wait(RECOVERY_TIMEOUT)
            # A child that was stopped before it set its parent-death signal exits once it runs.
            with contextlib.suppress(ProcessLookupError):
                self.signal_group(signal.SIGCONT)
            wait_until(lambda: not any(map(is_running, child_pids)))
        finally:
            with contextlib.suppress(ProcessLookupError):
                self.signal_group(signal.SIGKILL)
            self.process = None
        return status

    def list_child_pids(self) -> list[int]:
        assert self.process
        return [child.pid for child in psutil.Process(self.process.pid).children()]

    def signal_group(self, signal_number: int) -> None:
        assert self.process
        os.killpg(self.process.pid, signal_number)

    def set_config_value(self, key: str, value: object) -> None:
        self.config_file.write_text(replace_toml_value(self.config_file.read_text(), key, value))
        if self.process:
            reload_count = self.count_events("config_reloaded")
            self.process.send_signal(signal.SIGHUP)
            wait_until(lambda: self.count_events("config_reloaded") > reload_count)

    def fetch_page(self, path: str) -> str:
        with contextlib.closing(http.client.HTTPConnection(self.host, HEALTH_PORT, 5)) as client:
            client.request("GET", path)
            return client.getresponse().read().decode()

    def get_health(self) -> Message:
        """Return an empty message if the replica does not answer."""
        with contextlib.suppress(OSError, http.client.HTTPException):
            return dict(json.loads(self.fetch_page("/health")))
        return {}

    def get_metric(self, name: str) -> float:
        pattern = rf"^cedarline_directory_{name} (\S+)"
        return float(re.findall(pattern, self.fetch_page("/metrics"), re.MULTILINE)[0])

    def list_events(self, name: str) -> list[Message]:
        complete_lines = self.log_file.read_text().split("\n")[:-1]
        return [json.loads(line) for line in complete_lines if f'"event":"{name}"' in line]

    def count_events(self, name: str) -> int:
        return len(self.list_events(name))

    def wait_for_state(self, text: str) -> None:
        wait_until(lambda: text in self.get_health().get("state", ""), RECOVERY_TIMEOUT)

    def wipe_disk(self) -> None:
        self.stop_process()
        if self.data_directory.exists():
            shutil.rmtree(self.data_directory)

    def copy_disk(self) -> None:
        assert self.process
        self.signal_group(signal.SIGSTOP)
        wait_until_stopped([self.process.pid, *self.list_child_pids()])
        shutil.copytree(self.data_directory, self.directory / "data-copy")
        self.signal_group(signal.SIGCONT)

    def roll_back_disk(self) -> None:
        self.wipe_disk()
        shutil.copytree(self.directory / "data-copy", self.data_directory)


def wait_until_serving(replicas: Iterable[Replica]) -> None:
    for replica in replicas:
        replica.wait_for_state("serving")


def start_replicas(replicas: list[Replica]) -> None:
    for replica in replicas:
        replica.start_process()
    wait_until_serving(replicas)


def kill_replicas(replicas: list[Replica]) -> None:
    """Kill them at one instant, as a power loss does."""
    with contextlib.ExitStack() as stack:
        for replica in reversed(replicas):
            stack.callback(replica.stop_process)
        for replica in replicas:
            if replica.process and replica.process.poll() is None:
                replica.signal_group(signal.SIGSTOP)


class Cluster(contextlib.ExitStack):
    """Initialized replicas on loopback addresses of their own. The workload adds contacts."""

    def __init__(self, directory: Path, replica_count: int = 3) -> None:
        super().__init__()
        self.directory = directory
        self.subnet = get_subnet()
        self.replicas = [Replica(directory / f"replica-{index}", f"{self.subnet}.{index + 1}")
                         for index in range(replica_count)]
        self.acknowledged_contacts: set[str] = set()
        self._attempt_count = 0
        self.callback(kill_replicas, self.replicas)
        run_successfully("init", "--dir", directory, "--password-passes", 1,
                         "--password-memory-kib", 8, "--replica",
                         *(f"{replica.host}:{CLIENT_PORT}" for replica in self.replicas))

    def import_accounts(self, account_count: int = 2000) -> None:
        accounts_file = self.directory / "accounts.jsonl"
        accounts_file.write_text("".join(
            json.dumps({"user": f"user{index}", "password": make_password(f"user{index}")}) + "\n"
            for index in range(account_count)))
        self.import_file(accounts_file)

    def import_file(self, accounts_file: Path) -> None:
        run_successfully("import", accounts_file,
                         *(f"--config={replica.config_file}" for replica in self.replicas))

    def list_leader_first(self) -> list[Replica]:
        wait_until_serving(self.replicas)
        leaders: list[Replica] = []

        def find_single_leader() -> bool:
            leaders[:] = [replica for replica in self.replicas if replica.get_health()["is_leader"]]
            return len(leaders) == 1

        wait_until(find_single_leader)
        return leaders + [replica for replica in self.replicas if replica not in leaders]

    def isolate_replicas(self, isolated: list[Replica]) -> None:
        """Cut `isolated` off from the other replicas. An empty list heals the partition."""
        for replica in self.replicas:
            replica.set_config_value("peer_addresses", [
                f"{other.host}:"
                f"{PEER_PORT if (other in isolated) == (replica in isolated) else UNUSED_PORT}"
                for other in self.replicas])

    def start_peer(self, replica: Replica) -> Peer:
        """Start a new device that knows only `replica`."""
        device = self.directory / f"device-{secrets.token_hex(4)}"
        network_file = device.with_suffix(".toml")
        network_file.write_text(replace_toml_value((self.directory / "network.toml").read_text(),
                                                   "replicas", [f"{replica.host}:{CLIENT_PORT}"]))
        peer = Peer(network_file, device)
        self.callback(peer.stop_process, signal.SIGKILL)
        return peer

    def start_writer(self, replica: Replica) -> Peer:
        wait_until_serving([replica])
        peer = self.start_peer(replica)
        peer.sign_in(WRITER)
        return peer

    def try_write(self, writer: Peer) -> bool:
        self._attempt_count += 1
        contact = f"user{self._attempt_count}"
        if writer.try_command("add_contact", user=contact)["ok"]:
            self.acknowledged_contacts.add(contact)
        return contact in self.acknowledged_contacts

    def write_contacts(self, replica: Replica, write_count: int = 10) -> None:
        writer = self.start_writer(replica)
        assert all(self.try_write(writer) for _ in range(write_count)), writer.messages[-3:]

    def read_contacts(self, replica: Replica) -> set[str]:
        reply = self.start_writer(replica).run_command("list_contacts")
        assert not reply.get("cached")
        return {contact["user"] for contact in reply["contacts"]}

    def check_durability(self) -> None:
        """Check that each running replica has every acknowledged write, and that they agree."""
        assert self.acknowledged_contacts
        results = [self.read_contacts(replica) for replica in self.replicas if replica.process]
        assert self.acknowledged_contacts <= results[0]
        assert all(result == results[0] for result in results)

    def check_unavailable(self, replicas: list[Replica], duration: float = 3.0) -> None:
        """Check that none of `replicas` serves or leads for ten election timeouts."""
        for replica in replicas:
            wait_until(lambda: replica.get_health().get("is_serving") is False)
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            for health in map(Replica.get_health, replicas):
                assert not health["is_serving"] and not health["is_leader"]
            time.sleep(0.05)
