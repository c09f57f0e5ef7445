"""Input that was written before the refusal of its sign_in could be read."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from driver import DEFAULT_TIMEOUT, Message, Network
from test_process_environment import make_peer_command


def format_json_script(password: object, padding_count: int = 0) -> str:
    requests: list[Message] = [{"command": "sign_in", "user": "bob", "password": password},
                               *[{"command": "get_status"}] * padding_count,
                               {"command": "update_profile", "display_name": "Bob"}]
    return "".join(json.dumps({"id": index, **request}) + "\n"
                   for index, request in enumerate(requests))


SCRIPTS = {"refused": "sign_in bob\npassword\nupdate_profile Bob\n",
           "malformed": "sign_in bob password\nupdate_profile Bob\n",
           "json_malformed": format_json_script(1234),
           "json_cut_off": format_json_script("password").replace("}", "", 1),
           "json_long": format_json_script("password", 50_000)}


def test_commands_after_a_refused_sign_in_spare_the_previous_user(network: Network,
                                                                  tmp_path: Path) -> None:
    ann = network.start_user("ann")
    script_file = tmp_path / "script"
    failed_cases = []
    for name, script in SCRIPTS.items():
        script_file.write_text(script)
        for shell_command in ('"$@" < "$0"', 'cat "$0" | "$@"'):
            ann.run_command("update_profile", display_name="Ann")
            ann.stop_process()
            subprocess.run(["sh", "-c", shell_command, script_file,
                            *make_peer_command(network.network_file, network.directory / "ann"),
                            *(["--json"] if name.startswith("json") else [])],
                           stdout=subprocess.DEVNULL, timeout=DEFAULT_TIMEOUT, check=True)
            ann = network.start_peer("ann")
            if ann.run_command("get_profile")["display_name"] != "Ann":
                failed_cases.append((name, shell_command))
    assert not failed_cases


def test_line_that_a_script_writes_after_the_refusal_spares_the_previous_user(
        network: Network) -> None:
    network.start_user("ann").stop_process()
    with subprocess.Popen(["timeout", str(2 * DEFAULT_TIMEOUT),
                           *make_peer_command(network.network_file, network.directory / "ann")],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as script:
        assert script.stdin and script.stdout
        assert any("Signed in as ann" in line for line in script.stdout)
        script.stdin.write("sign_in bob\npassword\nget_status\n")
        script.stdin.flush()
        assert any("signed in as ann" in line for line in script.stdout)
        script.communicate("update_profile Bob\n", timeout=DEFAULT_TIMEOUT)
    assert network.start_peer("ann").run_command("get_profile")["display_name"] == ""


def test_text_that_is_pasted_into_a_terminal_spares_the_previous_user(network: Network) -> None:
    network.start_user("ann").stop_process()
    master, terminal = os.openpty()
    network.callback(os.close, master)
    network.callback(os.close, terminal)
    os.write(master, b"sign_in bob password\n" + b"get_status\n" * 500
             + b"update_profile Bob\nquit\n")
    subprocess.run(make_peer_command(network.network_file, network.directory / "ann"),
                   stdin=terminal, stdout=subprocess.DEVNULL, timeout=DEFAULT_TIMEOUT, check=True)
    assert network.start_peer("ann").run_command("get_profile")["display_name"] == ""


@pytest.mark.parametrize("password", ["password", 1234])
def test_command_after_the_refusal_belongs_to_the_remaining_session(network: Network,
                                                                    password: object) -> None:
    ann = network.start_user("ann")
    assert not ann.try_command("sign_in", user="bob", password=password)["ok"]
    ann.run_command("update_profile", display_name="Ann")
