"""Devices that act concurrently and at random, several for each user."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from audit.record import Process, Request
from audit.recorder import RecordedPeer
from audit.topology import Host
from driver import read_clock

LIST_COMMANDS = {"add_contact": 5, "remove_contact": 3, "block_user": 1, "unblock_user": 4}
# The largest takes several requests to the directory, each with several changes of one entry.
PIPELINED_CHANGE_COUNTS = (1, 1, 1, 1, 1, 1, 4, 4, 40)
MEAN_ACTION_INTERVAL = 0.15
# A device without the session takes it over about every 10 s; each login costs one Argon2id hash.
TAKEOVER_PROBABILITY = 0.015
# On both sides of the lifetime of a ring permit (3 s) and of a request (4.5 s).
PAUSE_DURATIONS = (0.3, 1.5, 3.5, 6.0)


@dataclass
class Account:
    """What the devices of one user share."""

    user: str
    # Every password that may have been set, and the last one that was seen to be current.
    candidate_passwords: list[str] = field(default_factory=list)
    password: str = "never set"
    # Set at a ring, so that another device takes the session over while it lasts.
    is_takeover_due: bool = False
    # Copies of state directories, each with the logins that led to it.
    snapshots: list[tuple[Path, list[Request]]] = field(default_factory=list)


class Device:
    def __init__(self, host: Host, state_directory: Path, network_file: Path, account: Account,
                 users: list[str], seed: int) -> None:
        self.host = host
        self.account = account
        self.records: list[Process] = []
        self._state_directory = state_directory
        self._network_file = network_file
        self._other_users = [user for user in users if user != account.user]
        self._random = random.Random(f"{seed} {state_directory.name}")
        self._start_process([])

    def run_workload(self, stop_event: threading.Event) -> None:
        actions: dict[Callable[[], object], float] = {
            self._change_lists: 25, self._read_account: 25, self._place_call: 15,
            self._update_profile: 10, self._change_password: 0.7, self._sign_out: 0.5,
            self._restart_process: 0.7, self._restore_snapshot: 0.5, self._pause_process: 0.5,
            self._set_presence: 3, self._fail_state_writes: 0.5}
        self._create_account()
        self.sign_in()
        while not stop_event.wait(self._random.expovariate(1 / MEAN_ACTION_INTERVAL)):
            self._handle_rings()
            is_signed_in = self.peer.get_status()["signed_in"]
            if not is_signed_in and (self._random.random() < TAKEOVER_PROBABILITY
                                     or self.account.is_takeover_due):
                self.account.is_takeover_due = False
                self._take_over()
            self._random.choices(list(actions), list(actions.values()))[0]()

    def sign_in(self) -> bool:
        """Try the known password, and then the newest of those that may have replaced it."""
        for password in [self.account.password, *reversed(self.account.candidate_passwords[-4:])]:
            reply = self.peer.try_command("sign_in", user=self.account.user, password=password)
            if reply["ok"]:
                self.account.password = password
            if reply.get("error") == "unknown_user":
                self._create_account()
            if reply.get("error") != "wrong_password":
                break
        return bool(reply["ok"])

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.records.append(self.peer.finish_record(signal_number))

    def resume_process(self) -> None:
        """Start a process on the state directory that `stop_process` left."""
        self._start_process(self.records[-1].list_logins())

    def _start_process(self, logins: list[Request]) -> None:
        name = f"{self._state_directory.name}.{len(self.records)}"
        options = ["--relay-only"] if self._random.random() < 0.5 else []
        if self._random.random() < 0.5:
            self.host.reset_clocks(self._random)
        self.peer: RecordedPeer = RecordedPeer(
            Process(name, self.account.user, read_clock(), logins), self.host, self._network_file,
            self._state_directory, *options)
        self._handled_ring_count = 0
        self.peer.get_status()

    def _make_unique_value(self) -> str:
        return self._random.randbytes(6).hex()

    def _set_password(self, command: str, password_key: str, **arguments: str) -> None:
        password = self._make_unique_value()
        reply = self.peer.try_command(command, **arguments, **{password_key: password})
        if reply["ok"] or reply["error"] == "outcome_unknown":
            self.account.candidate_passwords.append(password)
        if reply["ok"]:
            self.account.password = password

    def _create_account(self) -> None:
        self._set_password("create_account", "password", user=self.account.user)

    def _change_password(self) -> None:
        self._set_password("change_password", "new_password", old_password=self.account.password)

    def _take_over(self) -> None:
        if self._random.random() < 0.8 or not self.account.candidate_passwords:
            self.sign_in()
            return
        self.peer.send_request("sign_in", user=self.account.user,
                               password=self._random.choice(self.account.candidate_passwords[-2:]))
        time.sleep(self._random.uniform(0, 0.3))
        self._random.choice([self._pause_process, self._restart_process])()

    def _sign_out(self) -> None:
        self.peer.try_command("sign_out")

    def _send_list_changes(self) -> list[int]:
        commands = self._random.choices(list(LIST_COMMANDS), list(LIST_COMMANDS.values()),
                                        k=self._random.choice(PIPELINED_CHANGE_COUNTS))
        return [self.peer.send_request(command, user=self._random.choice(self._other_users))
                for command in commands]

    def _change_lists(self) -> None:
        for request_id in self._send_list_changes():
            self.peer.wait_for_reply(request_id)

    def _update_profile(self) -> None:
        self.peer.try_command("update_profile", display_name=self._make_unique_value())

    def _set_presence(self) -> None:
        presence = self._random.choice(["online", "away", "busy", "invisible"])
        self.peer.try_command("set_presence", presence=presence)

    def _read_account(self) -> None:
        self.peer.try_command(self._random.choice(["list_contacts", "get_profile"]))

    def _place_call(self) -> None:
        """Do not wait for the reply, so that the call overlaps the next actions."""
        self.peer.send_request("call", user=self._random.choice(self._other_users))

    def _handle_rings(self) -> None:
        rings = self.peer.list_events("ringing")
        if len(rings) == self._handled_ring_count:
            return
        self._handled_ring_count = len(rings)
        self.account.is_takeover_due = self._random.random() < 0.4
        if self._random.random() < 0.2:
            self._random.choice([self._pause_process] * 3 + [self._restart_process])()
        for command in self._random.choice([["reject"], ["answer", "hang_up"]]):
            time.sleep(self._random.expovariate(1.5))
            self.peer.try_command(command, call_id=rings[-1]["call_id"])

    def _pause_process(self) -> None:
        self._send_list_changes()
        with self.peer.keep_paused():
            time.sleep(self._random.choice(PAUSE_DURATIONS))

    def _fail_state_writes(self) -> None:
        """Act while the session file cannot be replaced, because its temporary path is taken."""
        temporary_path = self._state_directory / "session.tmp"
        try:
            temporary_path.mkdir()
        except FileExistsError:
            return
        self._random.choice(
            [self.sign_in, self._sign_out, self._change_password, self._restart_process])()
        time.sleep(self._random.uniform(0, 1))
        temporary_path.rmdir()

    def _restart_process(self) -> None:
        self._send_list_changes()
        self.stop_process(self._random.choice([signal.SIGKILL, signal.SIGKILL, signal.SIGTERM]))
        snapshot_directory = self._state_directory.with_name(self.records[-1].name)
        logins = self.records[-1].list_logins()
        shutil.copytree(self._state_directory, snapshot_directory,
                        ignore=shutil.ignore_patterns("session.tmp"))
        self.account.snapshots.append((snapshot_directory, logins))
        self._start_process(logins)

    def _restore_snapshot(self) -> None:
        """Roll the state directory back, or make it a clone of another device's."""
        if not self.account.snapshots:
            return
        snapshot_directory, logins = self._random.choice(self.account.snapshots[-3:])
        self.stop_process()
        shutil.rmtree(self._state_directory)
        shutil.copytree(snapshot_directory, self._state_directory)
        self._start_process(logins)
