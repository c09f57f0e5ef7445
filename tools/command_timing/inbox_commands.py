"""Times the commands of missed calls, contact requests and the call policy.

An account has as many missed calls and requests as contacts, up to their limits.
"""

import itertools
import json
from pathlib import Path

from cluster import Cluster, start_replicas
from command_timing.client_commands import SUPERNODES, start_user
from command_timing.interfaces import INTERFACES, Interface
from command_timing.table import TimeTable
from driver import Message, Peer, make_password, wait_until

MISSED_CALLS_MAX = 100
REQUESTS_MAX = 200
CALLER = "caller"


def import_accounts(cluster: Cluster, list_sizes: dict[str, int], senders: list[str]) -> None:
    contacts = [f"contact{index}" for index in range(max(list_sizes.values()))]
    accounts: list[Message] = [{"user": user, "token_only": True} for user in contacts]
    accounts += [{"user": user, "password": make_password(user), "contacts": contacts[:size]}
                 for user, size in (dict.fromkeys([*SUPERNODES, *senders, CALLER], 0)
                                    | list_sizes).items()]
    accounts_file = cluster.directory / "accounts.jsonl"
    accounts_file.write_text("\n".join(
        json.dumps(account | {"display_name": f"Display name of {account['user']}"})
        for account in accounts))
    cluster.import_file(accounts_file)


def send_requests(peer: Peer, senders: list[str], list_sizes: dict[str, int]) -> None:
    for index, sender in enumerate(senders):
        peer.sign_in(sender)
        for request_id in [peer.send_request("add_contact", user=user)
                           for user, size in list_sizes.items() if index < size]:
            assert peer.wait_for_reply(request_id).keys() == {"id", "ok"}


def time_account(table: TimeTable, user: str, size: int, client: Interface, caller: Peer) -> None:
    def time_command(command: str, **arguments: str) -> None:
        table.add_sample(f"`{command}`", f"{client.name}, {size:,} contacts",
                         client.time_requests([{"command": command, **arguments}]))

    def try_ring() -> bool:
        reply = caller.try_command("call", user=user)
        return bool(reply["ok"] and caller.run_command("hang_up", call_id=reply["call_id"]))

    client.time_requests([{"command": "sign_in", "user": user, "password": make_password(user)}])
    for _ in range(min(size, MISSED_CALLS_MAX)):
        wait_until(try_ring)
    time_command("list_contacts")
    assert client.contact_count == size
    for command in ("list_missed_calls", "clear_missed_calls", "list_contact_requests"):
        time_command(command)
    time_command("reject_contact_request", user="sender0")
    time_command("add_contact", user="contact0")
    time_command("set_call_policy", policy="contacts")


def time_inbox_commands(directory: Path, list_sizes: list[int], repeat_count: int) -> TimeTable:
    table = TimeTable()
    trials = {f"user{index}": (size, interface_type) for index, (_, size, interface_type)
              in enumerate(itertools.product(range(repeat_count), list_sizes, INTERFACES))}
    sizes = {user: size for user, (size, _) in trials.items()}
    senders = [f"sender{index}" for index in range(min(max(list_sizes), REQUESTS_MAX))]
    with Cluster(directory) as cluster:
        import_accounts(cluster, sizes, senders)
        start_replicas(cluster.replicas)
        for user in SUPERNODES:
            start_user(cluster, user, "always")
        caller = start_user(cluster, CALLER, "never")
        send_requests(caller, senders, sizes)
        caller.sign_in(CALLER)
        for user, (size, interface_type) in trials.items():
            client = interface_type(directory / "network.toml", directory / user)
            cluster.callback(client.stop_process)
            time_account(table, user, size, client, caller)
            client.stop_process()
    return table
