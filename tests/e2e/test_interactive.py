"""The interactive `cedarline peer` on a pseudoterminal."""

import os
import re
import select
import signal
import subprocess
import termios

from driver import CEDARLINE, DEFAULT_TIMEOUT, Network, run_cedarline, wait_for_audio

PASSWORD = "correct horse"


class Terminal:
    def __init__(self, network: Network, *options: str) -> None:
        self.controller, self.device = os.openpty()
        network.callback(os.close, self.controller)
        network.callback(os.close, self.device)
        self.process = network.enter_context(subprocess.Popen(
            [CEDARLINE, "peer", "--network", network.network_file, "--state-dir",
             network.directory / "terminal", "--sound-device", "null", *options],
            stdin=self.device, stdout=self.device, stderr=self.device))
        network.callback(self.process.kill)
        self.transcript = ""
        self._search_offset = 0

    def wait_for_text(self, expected: str) -> None:
        while (index := self.transcript.find(expected, self._search_offset)) < 0:
            readable, _, _ = select.select([self.controller], [], [], DEFAULT_TIMEOUT)
            assert readable, f"expected {expected!r} in:\n{self.transcript}"
            self.transcript += os.read(self.controller, 4096).decode()
        self._search_offset = index + len(expected)

    def type_line(self, line: str, expected: str) -> None:
        os.write(self.controller, line.encode() + b"\n")
        self.wait_for_text(expected)


def test_user_signs_in_and_holds_a_call_without_showing_the_password(network: Network) -> None:
    bob = network.start_user("bob")
    terminal = Terminal(network)
    terminal.type_line("help", "add_contact USER")
    terminal.type_line("dance", "unknown command")
    terminal.type_line("sign_in ann inline-password", "prompts for the password")
    for repetition, expected in (("typo", "differ"), (PASSWORD, "Account created")):
        terminal.type_line("create_account ann", "Enter password: ")
        terminal.type_line(PASSWORD, "Repeat password: ")
        terminal.type_line(repetition, expected)
    terminal.type_line("sign_in Ann", "Enter password: ")
    terminal.type_line(PASSWORD, "Signed in as ann")

    bob.run_command("call", user="ann")
    terminal.wait_for_text("bob is calling")
    terminal.type_line("answer", "Connected to bob")
    wait_for_audio(bob)
    terminal.type_line("hang_up", "Call ended")
    terminal.type_line("get_status", "signed in as ann")
    terminal.type_line("quit", "quit")
    assert terminal.process.wait(DEFAULT_TIMEOUT) == 0
    assert PASSWORD not in terminal.transcript and "warning" not in terminal.transcript


def test_interrupt_at_the_password_prompt_restores_echo(network: Network) -> None:
    terminal = Terminal(network)
    terminal.type_line("sign_in ann", "Enter password: ")
    terminal.process.send_signal(signal.SIGINT)
    assert terminal.process.wait(DEFAULT_TIMEOUT) == 0
    local_modes = termios.tcgetattr(terminal.device)[3]
    assert local_modes & termios.ECHO


def test_script_gets_the_replies_of_overlapping_changes_in_order(network: Network) -> None:
    network.start_user("bob")
    changes = ["add_contact bob", "add_contact nobody", "add_contact ?", "remove_contact bob"] * 20
    script = ["\ufeffcreate_account ann", PASSWORD, "sign_in ann", PASSWORD, *changes,
              "block_user bob", "list_contacts", "unblock_user bob"]
    result = run_cedarline("peer", "--network", network.network_file, "--state-dir",
                           network.directory / "ann", input_text="\r\n".join(script))
    assert re.findall("OK|unknown_user|invalid_argument|Contacts.*|Blocked.*", result.stdout) == [
        "OK", *["OK", "unknown_user", "invalid_argument", "OK"] * 20,
        "OK", "Contacts: 0", "Blocked: bob", "OK"]


def test_token_is_not_cut_at_the_terminals_line_limit(network: Network) -> None:
    terminal = Terminal(network)
    # Only the whole line has a size above the limit. Each backspace removes a byte.
    for backspace_count, expected in ((0, "has 8193 bytes"), (1, "invalid_token")):
        terminal.type_line("sign_in ann --token", "Enter token: ")
        terminal.type_line(8193 * "a" + backspace_count * "\x7f", expected)


def test_hang_up_that_follows_a_refused_dial_ends_the_live_call(network: Network) -> None:
    bob = network.start_user("bob")
    terminal = Terminal(network)
    terminal.type_line("create_account ann", "Enter password: ")
    terminal.type_line(PASSWORD, "Repeat password: ")
    terminal.type_line(PASSWORD, "Account created")
    terminal.type_line("sign_in ann", "Enter password: ")
    terminal.type_line(PASSWORD, "Signed in as ann")
    for _ in range(3):
        bob.run_command("call", user="ann")
        terminal.wait_for_text("bob is calling")
        terminal.type_line("answer", "Connected to bob")
        terminal.type_line("call carl\nhang_up", "Call ended")
        bob.wait_for_event("call_ended")
