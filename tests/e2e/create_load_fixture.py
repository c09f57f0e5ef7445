"""Writes an archive for test_upgrade_under_load.py. Run it with the program of the older release:

    CEDARLINE=OLD/cedarline python3 tests/e2e/create_load_fixture.py VERSION REPLICA_COUNT

The replicas are stopped one after another while clients use every kind of write of VERSION. The
archive's accounts.json has the values that each field of each account may have afterwards.

Without arguments, and with the program of 0.3, it upgrades the archive of 0.2 with three replicas,
and writes the stores that this splits.
"""

import contextlib
import itertools
import json
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from administration import Admin
from cluster import Cluster, start_replicas
from create_upgrade_fixture import write_archive
from driver import Message, Peer, make_password, wait_until
from test_upgrade import FIXTURE_DIRECTORY, open_archive

IMPORTED_COUNT = 600
WRITER_COUNT = 4
STOP_INTERVAL = 1.5
# The device of this user stays signed in, and adds contacts as fast as the limits allow.
RESIDENT = "user0"
INITIAL_FIELDS: Message = {
    "password": None, "suspended": False, "display_name": "", "contacts": [], "blocked_users": [],
    "call_policy": "anyone", "chosen_presence": None, "missed_calls": [], "contact_requests": []}

# The account that a write changes, the fields that it sets, and the function that sends it.
Write = tuple[str, Message, Callable[[], Message]]


def generate_account_writes(peer: Peer, admin: Admin | None, prefix: str) -> Iterator[Write]:
    """`admin` is None for version 0.2."""
    def make_write(owner: str, fields: Message, command: str, **arguments: str) -> Write:
        return owner, fields, lambda: peer.try_command(command, **arguments)

    def try_admin_command(command: str, name: str) -> Message:
        assert admin
        return admin.try_command("--timeout", "3s", command, name)

    def dial_previous_user() -> Message:
        peer.try_command("call", user=previous)
        time.sleep(0.1)
        return {"ok": bool(try_admin_command("export-account", previous).get("missed_calls"))}

    for index in itertools.count():
        previous, user = f"{prefix}-{index - 1}", f"{prefix}-{index}"
        password = make_password(user)
        yield make_write(user, {"password": password}, "create_account", user=user,
                         password=password)
        yield make_write(user, {}, "sign_in", user=user, password=password)
        yield make_write(user, {"display_name": user}, "update_profile", display_name=user)
        for field, addition, removal in (("contacts", "add_contact", "remove_contact"),
                                         ("blocked_users", "block_user", "unblock_user")):
            yield make_write(user, {field: ["user1"]}, addition, user="user1")
            yield make_write(user, {field: ["user1", "user2"]}, addition, user="user2")
            yield make_write(user, {field: ["user2"]}, removal, user="user1")
        yield make_write(user, {"password": "second"}, "change_password", old_password=password,
                         new_password="second")
        if admin and index % 3 == 1:
            yield make_write(user, {"chosen_presence": "busy"}, "set_presence", presence="busy")
            yield make_write(user, {"call_policy": "contacts"}, "set_call_policy",
                             policy="contacts")
            yield previous, {"missed_calls": [user]}, dial_previous_user
            yield make_write(previous, {"contact_requests": [user]}, "add_contact", user=previous)
            yield make_write(previous, {"contact_requests": []}, "remove_contact", user=previous)
            yield make_write(user, {}, "reject_contact_request", user=previous)
            yield make_write(user, {}, "clear_missed_calls")
        if admin and index % 3 == 2:
            yield make_write(user, INITIAL_FIELDS, "delete_account", password="second")
        else:
            yield make_write(user, {}, "sign_out")
        if admin and index % 3 == 1:
            yield user, {"password": "third"}, lambda: peer.try_command(
                "reset_password", user=user, new_password="third",
                token=try_admin_command("issue-token", user).get("token", "none"))
            yield user, {"suspended": True}, lambda: try_admin_command("suspend-account", user)
            yield user, {"suspended": False}, lambda: try_admin_command("reinstate-account", user)


def generate_contact_writes(peer: Peer) -> Iterator[Write]:
    contacts: list[str] = []
    for index in range(3, IMPORTED_COUNT):
        contacts = sorted([*contacts, f"user{index}"])
        yield RESIDENT, {"contacts": contacts}, lambda: peer.try_command("add_contact",
                                                                         user=f"user{index}")


def run_writes(writes: Iterator[Write], accounts: dict[str, Message], interval: float) -> None:
    """Ends at the first failure, after which a field may have its old or its new value."""
    for user, fields, send_write in writes:
        account = accounts.setdefault(user, {key: [value] for key, value in INITIAL_FIELDS.items()})
        is_acknowledged = False
        # Version 0.2 may miss the deadline of a reply.
        with contextlib.suppress(AssertionError):
            is_acknowledged = send_write()["ok"]
        for key, value in fields.items():
            account[key] = [value] if is_acknowledged else [*account[key], value]
        if not is_acknowledged:
            return
        time.sleep(interval)


def write_stopped_directory(root: Path, version: str, replica_count: int) -> None:
    with Cluster(root, replica_count) as cluster, ThreadPoolExecutor() as executor:
        cluster.import_accounts(IMPORTED_COUNT)
        start_replicas(cluster.replicas)
        resident, *peers = (Peer(root / "network.toml", root / device) for device in
                            [RESIDENT, *(f"device-{index}" for index in range(WRITER_COUNT))])
        for peer in (resident, *peers):
            cluster.callback(peer.stop_process)
        resident.sign_in(RESIDENT)
        accounts = {RESIDENT: {"password": [make_password(RESIDENT)], "contacts": [[]]}}
        admin = None if version == "0.2" else Admin(root)
        writers = [executor.submit(run_writes, generate_contact_writes(resident), accounts, 0.01)]
        writers += [executor.submit(run_writes, generate_account_writes(peer, admin, f"w{index}"),
                                    accounts, 0.03) for index, peer in enumerate(peers)]
        time.sleep(2 * STOP_INTERVAL)
        assert not any(writer.done() for writer in writers)
        for replica in cluster.replicas:
            replica.stop_process(signal.SIGTERM)
            time.sleep(STOP_INTERVAL)
        for writer in writers:
            writer.result()
    (root / "accounts.json").write_text(json.dumps(accounts))


def write_split_directory(root: Path) -> None:
    with open_archive(root, "0.2-load-3") as cluster:
        for replica in cluster.replicas:
            replica.start_process()
        for replica in cluster.replicas:
            wait_until(lambda: replica.count_events("digest_mismatch") > 10)
        assert not any(replica.get_health()["is_serving"] for replica in cluster.replicas)


def main() -> None:
    with tempfile.TemporaryDirectory() as root:
        if len(sys.argv) == 1:
            name = "0.3-split"
            write_split_directory(Path(root))
        else:
            name = f"{sys.argv[1]}-load-{sys.argv[2]}"
            write_stopped_directory(Path(root), sys.argv[1], int(sys.argv[2]))
        write_archive(Path(root), FIXTURE_DIRECTORY / f"{name}.tar.zst")


if __name__ == "__main__":
    main()
