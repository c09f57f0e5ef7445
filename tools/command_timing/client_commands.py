"""Times each command of a client through each interface, with short and long contact lists."""

import dataclasses
import itertools
import json
import signal
import time
from pathlib import Path

from cluster import Cluster, start_replicas
from command_timing.interfaces import INTERFACES, Interface
from command_timing.table import TimeTable
from driver import Peer, make_password, wait_until

SUPERNODES = ["supernode0", "supernode1", "supernode2"]
OTHER_PARTY = "other"
# Lets the attachments and subscriptions that follow a sign-in finish before the next measurement.
SETTLING_SECONDS = 1.0


@dataclasses.dataclass
class Trial:
    """One account's run through every command."""

    user: str
    contacts: list[str]
    interface_type: type[Interface]
    cluster: Cluster
    table: TimeTable

    def time_commands(self, other_party: Peer) -> None:
        self._column = f"{self.interface_type.name}, {len(self.contacts):,} contacts"
        password = make_password(self.user)
        self._start_client("start", "get_status")
        self._time_command("create_account", user=f"new.{self.user}", password=password)
        self._time_command("sign_in", user=self.user, password=password)
        self._time_list("`list_contacts` right after it", len(self.contacts))
        time.sleep(SETTLING_SECONDS)
        self._time_command("get_status")
        self._time_command("update_profile", display_name="Ann Example")
        self._time_command("get_profile")
        self._time_command("set_presence", presence="away")
        with self.table.time_block("exit", self._column):
            self._client.stop_process()
        self._start_client("start and resume", "get_profile")
        time.sleep(SETTLING_SECONDS)
        self._time_list_changes()
        self._time_command("change_password", old_password=password, new_password="new password")
        # Last, because a sign-in waits until the user's ring permits have expired.
        self._time_calls(other_party)
        self._time_command("sign_out")
        self._client.stop_process()

    def _start_client(self, row: str, first_command: str) -> None:
        directory = self.cluster.directory
        with self.table.time_block(row, self._column):
            self._client = self.interface_type(directory / "network.toml", directory / self.user)
            self.cluster.callback(self._client.stop_process)
            self._client.time_requests([{"command": first_command}])

    def _time_command(self, command: str, row: str = "", **arguments: object) -> None:
        seconds = self._client.time_requests([{"command": command, **arguments}])
        self.table.add_sample(row or f"`{command}`", self._column, seconds)

    def _time_list(self, row: str, expected_count: int) -> None:
        self._time_command("list_contacts", row)
        assert self._client.contact_count == expected_count, (row, self._client.contact_count)

    def _time_list_changes(self) -> None:
        for command in ("add_contact", "remove_contact", "block_user", "unblock_user"):
            self._time_command(command, user=OTHER_PARTY)
        for command in ("remove_contact", "add_contact"):
            requests = [{"command": command, "user": user} for user in self.contacts]
            self.table.add_sample(f"`{command}` for the whole list", self._column,
                                  self._client.time_requests(requests))
        self._time_list("`list_contacts`", len(self.contacts))

    def _time_calls(self, other_party: Peer) -> None:
        def end_call(command: str, call_id: int) -> None:
            self._time_command(command, call_id=call_id)
            other_party.wait_for_event("call_ended", call_id=call_id)

        self._time_command("call", user=OTHER_PARTY)
        end_call("hang_up", other_party.wait_for_event("ringing", user=self.user)["call_id"])
        end_call("reject", other_party.run_command("call", user=self.user)["call_id"])
        call_id = other_party.run_command("call", user=self.user)["call_id"]
        self._time_command("answer", call_id=call_id)
        self._time_command("set_mute", call_id=call_id, muted=True)
        with self.table.time_block("`set_hold` until the other end's `call_held`", self._column):
            self._time_command("set_hold", call_id=call_id, held=True)
            other_party.wait_for_event("call_held", call_id=call_id)
        end_call("hang_up", call_id)
        self._time_command("get_call_report", call_id=call_id)


def import_accounts(cluster: Cluster, trials: list[Trial]) -> None:
    """Every contact is mutual."""
    lists: dict[str, list[str]] = {user: [] for user in (*SUPERNODES, OTHER_PARTY)}
    for trial in trials:
        lists[trial.user] = trial.contacts
        for contact in trial.contacts:
            lists.setdefault(contact, []).append(trial.user)
    accounts_file = cluster.directory / "accounts.jsonl"
    accounts_file.write_text("\n".join(
        json.dumps({"user": user, "password": make_password(user), "contacts": contacts})
        for user, contacts in lists.items()))
    cluster.import_file(accounts_file)


def start_user(cluster: Cluster, user: str, supernode_mode: str) -> Peer:
    peer = Peer(cluster.directory / "network.toml", cluster.directory / user,
                "--supernode", supernode_mode)
    cluster.callback(peer.stop_process, signal.SIGKILL)
    peer.sign_in(user)
    wait_until(lambda: peer.get_status()["supernodes"])
    return peer


def time_client_commands(directory: Path, list_sizes: list[int], repeat_count: int) -> TimeTable:
    table = TimeTable()
    with Cluster(directory) as cluster:
        trials = [Trial(f"user{index}", [f"contact{contact}" for contact in range(size)],
                        interface_type, cluster, table)
                  for index, (_, size, interface_type)
                  in enumerate(itertools.product(range(repeat_count), list_sizes, INTERFACES))]
        import_accounts(cluster, trials)
        start_replicas(cluster.replicas)
        for user in SUPERNODES:
            start_user(cluster, user, "always")
        other_party = start_user(cluster, OTHER_PARTY, "never")
        for trial in trials:
            trial.time_commands(other_party)
    return table
