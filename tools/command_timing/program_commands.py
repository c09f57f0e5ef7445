"""Times the operator's and the harness's subcommands of `cedarline`."""

import json
import random
import shutil
from pathlib import Path

from cluster import Cluster, kill_replicas, start_replicas
from command_timing.table import TimeTable
from driver import REPOSITORY, Argument, Network, run_cedarline, run_successfully

CONTACTS_PER_ACCOUNT = 50


def write_accounts(path: Path, account_count: int) -> None:
    generator = random.Random(account_count)
    users = [f"user{index}" for index in range(account_count)]
    with open(path, "w") as file:
        for user in users:
            print(json.dumps({"user": user, "password_verifier": generator.randbytes(32).hex(),
                              "contacts": generator.choices(users, k=CONTACTS_PER_ACCOUNT)}),
                  file=file)


def time_subcommand(table: TimeTable, column: str, name: str, *arguments: Argument) -> None:
    with table.time_block(f"`{name}`", column):
        run_successfully(name, *arguments)


def time_directory(table: TimeTable, column: str, directory: Path, accounts_file: Path) -> None:
    with table.time_block("`init`", column):
        cluster = Cluster(directory, 1)
    with cluster:
        replica, = cluster.replicas
        config = f"--config={replica.config_file}"
        time_subcommand(table, column, "import", config, accounts_file)
        with table.time_block("`directory`, until it serves", column):
            start_replicas([replica])
        with table.time_block("`status`", column):
            result = run_cedarline("status", "--network", directory / "network.toml")
        assert "1 of 1 serving" in result.stdout
        time_subcommand(table, column, "backup", config, "--out", directory / "backup")
        time_subcommand(table, column, "rotate-keys", config, "begin")
        kill_replicas([replica])
        replica.wipe_disk()
        time_subcommand(table, column, "restore", config, "--from", directory / "backup")
    shutil.rmtree(directory)


def time_operator_commands(directory: Path, account_counts: list[int],
                           repeat_count: int) -> TimeTable:
    table = TimeTable()
    accounts_file = directory / "accounts.jsonl"
    for account_count in account_counts:
        write_accounts(accounts_file, account_count)
        for _ in range(repeat_count):
            time_directory(table, f"{account_count:,} accounts", directory / "tier", accounts_file)
    return table


def time_harness_commands(directory: Path, client_counts: list[int],
                          repeat_count: int) -> TimeTable:
    table = TimeTable()
    for client_count in client_counts * repeat_count:
        column = f"{client_count:,} clients"
        time_subcommand(table, column, "simulate", REPOSITORY / "scenarios/demo.toml",
                        "--out", directory, f"--set=population.online={client_count}",
                        f"--set=population.accounts={5 * client_count}")
        time_subcommand(table, column, "check", directory)
    return table


def time_local_network(directory: Path, supernode_counts: list[int],
                       repeat_count: int) -> TimeTable:
    table = TimeTable()
    for supernode_count in supernode_counts * repeat_count:
        column = f"{supernode_count} supernodes"
        for row in ("`up`, until ready", "`up` again on the same directory"):
            with table.time_block(row, column):
                network = Network(directory, "--supernodes", supernode_count,
                                  uses_claimed_ports=False)
            with table.time_block("exit of `up`", column):
                network.close()
        shutil.rmtree(network.network_file.parent)
    return table
