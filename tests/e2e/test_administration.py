"""`cedarline admin` and the account commands of a client, on one network of real processes."""

import os
import re
import shutil
import signal
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from administration import Admin, IdentityService
from driver import (PRESENCE_DEADLINE, Network, Peer, connect_call, get_base_port, make_password,
                    run_cedarline, run_successfully, wait_until)


@pytest.fixture(scope="module")
def network(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Network]:
    directory = tmp_path_factory.mktemp("administration")
    # With the default cost of a password, a busy machine misses the commands' deadlines.
    run_successfully("init", "--dir", directory / "network", "--password-passes", 1,
                     "--password-memory-kib", 8, "--replica",
                     *(f"127.0.0.1:{get_base_port() + 5 * index}" for index in range(3)))
    with Network(directory) as started_network:
        yield started_network
    shutil.rmtree(directory)


@pytest.fixture
def admin(network: Network) -> Admin:
    return Admin(network.network_file.parent)


def create_account(peer: Peer, user: str) -> None:
    """A stall of the machine causes refusals, so this and the next function retry."""
    wait_until(lambda: peer.try_command("create_account", user=user, password=make_password(
        user)).get("error") in (None, "account_exists"))


def sign_in(peer: Peer, user: str) -> None:
    wait_until(lambda: peer.try_command("sign_in", user=user, password=make_password(user))["ok"])


def start_user(network: Network, user: str, *options: str) -> Peer:
    peer = network.start_peer(user, *options)
    create_account(peer, user)
    sign_in(peer, user)
    return peer


def test_suspension_ends_the_session_and_its_call(network: Network, admin: Admin) -> None:
    ann, bob = start_user(network, "ann"), start_user(network, "bob")
    call_id = connect_call(ann, bob)
    admin.run_command("suspend-account", " Ann ")
    ann.wait_for_event("superseded")
    bob.wait_for_event("call_ended", call_id=call_id)
    assert not bob.try_command("call", user="ann")["ok"]
    refusal = ann.try_command("sign_in", user="ann", password=make_password("ann"))
    assert refusal["error"] == "account_suspended" and refusal["retry_after_ms"] > 0
    assert "suspended: true\n" in admin.run_program("get-account", "ann").stdout

    admin.run_command("reinstate-account", "ann")
    sign_in(ann, "ann")
    admin.run_command("sign-out", "ann")
    ann.wait_for_event("superseded")
    records = admin.run_command("read-audit-log", "--count", 4)["records"]
    assert [(record["key"], record["command"], record["user"]) for record in records] == [
        ("admin", command, "ann")
        for command in ("suspend-account", "get-account", "reinstate-account", "sign-out")]


def test_deleted_name_is_registered_again_without_its_contacts(
        network: Network, admin: Admin) -> None:
    dan, eve = start_user(network, "dan"), start_user(network, "eve")
    dan.run_command("update_profile", display_name="Dan\n\x1b[2J")
    dan.run_command("add_contact", user="eve")
    eve.run_command("add_contact", user="dan")
    eve.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="dan", presence="online")
    export = admin.run_command("export-account", "dan")
    assert (export["display_name"], export["contacts"]) == ("Dan\n\x1b[2J", ["eve"])
    assert "\x1b" not in admin.run_program("export-account", "dan").stdout

    assert dan.try_command("delete_account", password="wrong")["error"] == "wrong_password"
    dan.run_command("delete_account", password=make_password("dan"))
    assert not dan.get_status()["user"]
    assert admin.try_command("get-account", "dan")["error"] == "unknown_user"
    eve.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="dan", presence="offline")
    create_account(dan, "dan")
    sign_in(dan, "dan")
    assert dan.run_command("list_contacts")["contacts"] == []
    assert eve.run_command("list_contacts")["contacts"] == []


def test_tokens_work_once_in_json_and_in_the_console(
        network: Network, admin: Admin, tmp_path: Path) -> None:
    service = IdentityService(tmp_path, admin)
    admin.run_command("set-sign-up", "token")
    fay = network.start_peer("fay")
    assert fay.try_command("create_account", user="fay", password="x")["error"] == "token_required"
    assert "expired" in fay.try_command("sign_in", user="fay",
                                        token=service.sign_token("fay", exp=1))["message"]
    token = service.sign_token("fay", groups="x" * 2000)
    fay.run_command("sign_in", user="fay", token=token)
    assert fay.try_command("sign_in", user="fay", token=token)["error"] == "invalid_token"

    issued_token = admin.run_command("issue-token", "fay")["token"]
    lines = ["reset_password fay", issued_token, "new", "reset_password fay", issued_token, "newer",
             "create_account gus --token", "secret", service.sign_token("gus"),
             "sign_in gus away --token", service.sign_token("gus"), "delete_account", "secret"]
    output = run_cedarline("peer", "--network", network.network_file, "--state-dir",
                           tmp_path / "console", input_text="\n".join(lines) + "\n").stdout
    assert re.findall(r"^Error: .*\((\w+)\)", output, re.MULTILINE) == ["invalid_token"], output
    assert admin.try_command("get-account", "gus")["error"] == "unknown_user"
    fay.wait_for_event("superseded")
    fay.run_command("sign_in", user="fay", password="new")
    admin.run_command("remove-identity-key", service.key_id)
    admin.run_command("set-sign-up", "open")


def test_sign_out_voids_a_token_of_a_service_whose_clock_is_ahead(
        network: Network, admin: Admin, tmp_path: Path) -> None:
    peer = start_user(network, "kay")
    token = IdentityService(tmp_path, admin).sign_token("kay", iat=int(time.time()) + 55)
    admin.run_command("sign-out", "kay")
    assert peer.try_command("sign_in", user="kay", token=token).get("error") == "invalid_token"


def test_operators_deletion_erases_the_devices_lists(network: Network, admin: Admin) -> None:
    peer = start_user(network, "lea")
    create_account(peer, "max")
    peer.run_command("add_contact", user="max")
    admin.run_command("delete-account", "lea")
    peer.wait_for_event("superseded")
    peer.stop_process()
    assert not (network.directory / "lea/contacts").exists()


def test_next_account_of_a_name_gets_no_call_report(network: Network, admin: Admin) -> None:
    caller = start_user(network, "report-caller")
    start_user(network, "report-callee")
    call_id = caller.run_command("call", user="report-callee")["call_id"]
    caller.run_command("hang_up", call_id=call_id)
    admin.run_command("delete-account", "report-caller")
    caller.run_command("create_account", user="report-caller", password="another password")
    caller.run_command("sign_in", user="report-caller", password="another password")
    assert caller.try_command("get_call_report", call_id=call_id)["error"] == "unknown_call"


def test_number_with_a_leading_zero_is_decimal(admin: Admin) -> None:
    for _ in range(10):
        admin.run_command("set-sign-up", "open")
    records = admin.run_command("read-audit-log", "--from", "010", "--count", "08")["records"]
    assert records[0]["number"] == 10


def test_record_number_out_of_range_names_the_integer_range(admin: Admin) -> None:
    result = admin.run_program("read-audit-log", "--from", "0")
    assert result.returncode == 2
    # CLI11 has two wordings, by its version.
    assert re.search(rf"not in range (1 to |\[1 - ){2**63 - 1}\b", result.stderr), result.stderr


def test_banned_supernode_stops_serving(network: Network, admin: Admin) -> None:
    def list_users() -> list[str]:
        return [entry["user"] for entry in admin.run_command("list-supernodes")["supernodes"]]

    hal = start_user(network, "hal", "--supernode", "always")
    wait_until(lambda: "hal" in list_users())
    admin.run_command("ban-supernode", "hal")
    assert "hal" not in list_users()
    wait_until(lambda: hal.get_status()["role"] != "supernode")
    assert admin.run_command("get-settings")["bans"] == ["hal"]


def test_minimum_version_refuses_a_resume_and_labels_calls(network: Network, admin: Admin) -> None:
    def read_metrics() -> str:
        return "".join(
            urllib.request.urlopen(f"http://{replica['health_address']}/metrics").read().decode()
            for replica in network.replicas)

    old = start_user(network, "ida", "--application-version", "2.9")
    new = start_user(network, "jon", "--application-version", "2.10")
    connect_call(new, old)
    old.stop_process()
    admin.run_command("set-minimum-version", "2.10")
    network.start_peer("ida", "--application-version", "2.9").wait_for_event(
        "sign_in_refused", error="upgrade_required")
    admin.run_command("set-minimum-version", "0")
    wait_until(lambda: re.search(r'client_calls_total{.*application_version="2.10.0".*} 1',
                                 read_metrics()), timeout=90)


def test_bad_input_changes_nothing(admin: Admin) -> None:
    records = admin.run_command("read-audit-log")["records"]
    invalid_commands: list[list[str]] = [
        ["get-account", "a b"], ["ban-supernode", "10.0.0.1/8"], ["dance"], [],
        ["set-minimum-version", "v2"], ["issue-token", "ann", "--lifetime", "999h"],
        ["add-identity-key", __file__, "--issuer", "a", "--audience", "b"]]
    for arguments in invalid_commands:
        result = admin.run_program(*arguments)
        assert result.returncode == 2 and result.stderr, arguments
    assert admin.run_command("read-audit-log")["records"] == records


def test_another_key_is_refused_until_the_replicas_list_it(
        network: Network, admin: Admin, tmp_path: Path) -> None:
    directory = network.network_file.parent
    table = run_successfully("create-admin-key", "--out", tmp_path / "key.toml", "--name", "kim")
    other = Admin(directory, tmp_path / "key.toml")
    assert other.try_command("get-account", "nobody")["error"] == "unauthorized"
    for index, replica in enumerate(network.replicas):
        config_file = directory / f"replica-{index}/replica.toml"
        config_file.write_text(config_file.read_text().replace("[admin_keys]\n", table))
        os.kill(replica["pid"], signal.SIGHUP)
    wait_until(lambda: other.try_command("get-account", "nobody")["error"] == "unknown_user")
    assert admin.run_command("read-audit-log", "--count", 1)["records"][0]["key"] == "kim"


def test_whole_output_of_create_admin_key_may_be_pasted(tmp_path: Path) -> None:
    options = ("--replicas", 1, "--supernodes", 1, "--base-port", get_base_port() + 30)
    Network(tmp_path, *options, uses_claimed_ports=False).close()
    directory = tmp_path / "network"
    config_file = directory / "replica-0/replica.toml"
    first, second, last = (
        run_successfully("create-admin-key", "--out", tmp_path / name, "--name", name)
        for name in ("first", "second", "last"))
    text = config_file.read_text().replace("\n[admin_keys]\n", f"\n[admin_keys]\n{first}")
    config_file.write_text(text.replace("\n[policy]", f"{second}\n[policy]") + last + last)
    with Network(tmp_path, *options, uses_claimed_ports=False):
        for key_file in (directory / "admin-key.toml", tmp_path / "first", tmp_path / "second",
                         tmp_path / "last"):
            assert Admin(directory, key_file).run_command("get-settings")


def test_command_follows_a_key_rotation_that_its_network_file_lacks(
        network: Network, admin: Admin) -> None:
    directory = network.network_file.parent
    for step in ("begin", "activate", "finish"):
        run_successfully("rotate-keys", "--config", directory / "replica-0/replica.toml", step)
        for index, replica in enumerate(network.replicas):
            for name in ("network.toml", "keys/directory.toml"):
                content = (directory / "replica-0" / name).read_bytes()
                (directory / f"replica-{index}" / name).write_bytes(content)
            os.kill(replica["pid"], signal.SIGHUP)
        run_successfully("confirm-network", "--config", directory / "replica-0/replica.toml")
    assert admin.run_command("get-settings")["sign_up"] == "open"


@pytest.mark.parametrize("follows_changelog", [False, True])
def test_network_without_a_key_gets_one(tmp_path: Path, follows_changelog: bool) -> None:
    directory = tmp_path / "network"
    # The module's network has the first 19 ports of the claimed range.
    options = ("--replicas", 1, "--supernodes", 1, "--base-port", get_base_port() + 30)
    Network(tmp_path, *options, uses_claimed_ports=False).close()
    key_file, config_file = directory / "admin-key.toml", directory / "replica-0/replica.toml"
    key_file.unlink()
    text = re.sub(r"\[admin_keys\]\n.*\n", "", config_file.read_text())
    if follows_changelog:
        text += run_successfully("create-admin-key", "--out", key_file)
    config_file.write_text(text)
    with Network(tmp_path, *options, uses_claimed_ports=False):
        assert key_file.stat().st_mode & 0o777 == 0o600
        assert Admin(directory).run_command("list-supernodes")["supernodes"]
