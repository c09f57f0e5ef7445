"""Times `cedarline admin`, and a client's commands with tokens, with short and long lists."""

import itertools
import json
from pathlib import Path

from administration import Admin, IdentityService
from cluster import Cluster, start_replicas
from command_timing.client_commands import SUPERNODES, start_user
from command_timing.interfaces import INTERFACES, Interface
from command_timing.table import TimeTable
from driver import Argument, Message, make_password


def import_accounts(cluster: Cluster, list_sizes: dict[str, int]) -> None:
    contacts = [f"contact{index}" for index in range(max(list_sizes.values()))]
    accounts: list[Message] = [{"user": user, "token_only": True} for user in contacts]
    accounts += [{"user": user, "password": make_password(user), "contacts": contacts[:size]}
                 for user, size in {**dict.fromkeys(SUPERNODES, 0), **list_sizes}.items()]
    accounts_file = cluster.directory / "accounts.jsonl"
    accounts_file.write_text("\n".join(map(json.dumps, accounts)))
    cluster.import_file(accounts_file)


def time_account(table: TimeTable, column: str, user: str, client: Interface, admin: Admin,
                 identity_service: IdentityService) -> None:
    def time_admin(command: str, *arguments: Argument) -> Message:
        with table.time_block(f"`admin {command}`", column):
            return admin.run_command(command, *arguments)

    def time_client(command: str, note: str = "", **arguments: str) -> None:
        table.add_sample(f"`{command}`{note}, {client.name}", column,
                         client.time_requests([{"command": command, **arguments}]))

    time_client("sign_in", " with a JWT", user=user, token=identity_service.sign_token(user))
    for command in ("get-account", "export-account", "sign-out", "suspend-account",
                    "reinstate-account", "ban-supernode", "unban-supernode"):
        time_admin(command, user)
    for command in ("list-supernodes", "get-settings", "read-audit-log"):
        time_admin(command)
    time_admin("set-minimum-version", "0")
    time_client("reset_password", user=user, token=time_admin("issue-token", user)["token"],
                new_password="new")
    client.time_requests([{"command": "sign_in", "user": user, "password": "new"}])
    time_client("delete_account", password="new")
    time_admin("delete-account", f"{user}.copy")


def time_account_commands(directory: Path, list_sizes: list[int], repeat_count: int) -> TimeTable:
    table = TimeTable()
    trials = {f"user{index}": (size, interface_type) for index, (_, size, interface_type)
              in enumerate(itertools.product(range(repeat_count), list_sizes, INTERFACES))}
    with Cluster(directory) as cluster:
        import_accounts(cluster, {user + suffix: size for user, (size, _) in trials.items()
                                  for suffix in ("", ".copy")})
        start_replicas(cluster.replicas)
        for user in SUPERNODES:
            start_user(cluster, user, "always")
        admin = Admin(directory)
        identity_service = IdentityService(directory, admin)
        for user, (size, interface_type) in trials.items():
            client = interface_type(directory / "network.toml", directory / user)
            cluster.callback(client.stop_process)
            client.time_requests([{"command": "get_status"}])
            time_account(table, f"{size:,} contacts", user, client, admin, identity_service)
            client.stop_process()
    return table
