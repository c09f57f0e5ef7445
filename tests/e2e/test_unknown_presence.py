"""The presence `unknown`, in the console, in JSON and in libcedarline."""

import signal
import subprocess
from pathlib import Path

from driver import PRESENCE_DEADLINE, REPOSITORY, JsonProcess, Network, make_password, read_clock
from test_interactive import Terminal

# Prints each change with the result of a set_presence to the same value.
WATCHER_SOURCE = r"""
#include <iostream>

#include <cedarline/client.hpp>

int main(int, char** arguments) {
  cedarline::Client client({
      .network_file = arguments[1],
      .state_directory = arguments[2],
      .supernode = {.mode = cedarline::SupernodeMode::never},
      .on_event = [&client](const cedarline::Event& event) {
        if (event.kind == cedarline::EventKind::presence_changed) {
          std::cout << std::boolalpha << R"({"presence": ")" << to_string(event.presence)
                    << R"(", "is_settable": )" << !client.set_presence(event.presence).error
                    << '}' << std::endl;
        }
      }});
  client.create_account("library", "password");
  client.sign_in("library", "password");
  client.add_contact("bob");
  std::cout << R"({"event": "ready"})" << std::endl;
  std::cin.get();
}
"""


def build_watcher(directory: Path) -> Path:
    library = next((REPOSITORY / "build/release").rglob("libcedarline.so"))
    program = directory / "watcher"
    subprocess.run(["g++", "-std=c++20", f"-I{REPOSITORY / 'include'}", "-xc++", "-", "-xnone",
                    library, f"-Wl,-rpath,{library.parent}", "-o", program],
                   input=WATCHER_SOURCE, text=True, check=True)
    return program


def test_contact_is_unknown_while_no_supernode_answers(network: Network, tmp_path: Path) -> None:
    ann, bob = (network.start_user(user, "--supernode", "never") for user in ("ann", "bob"))
    library = JsonProcess([build_watcher(tmp_path), network.network_file, tmp_path / "library"])
    network.callback(library.stop_process, signal.SIGKILL)
    library.wait_for_event("ready")
    ann.run_command("create_account", user="console", password=make_password("console"))
    terminal = Terminal(network, "--supernode", "never")
    terminal.type_line("sign_in console", "Enter password: ")
    terminal.type_line(make_password("console"), "Signed in as console")
    terminal.type_line("add_contact bob", "add_contact bob")
    ann.run_command("add_contact", user="bob")
    for user in ("ann", "console", "library"):
        bob.run_command("add_contact", user=user)

    def wait_for_presence(presence: str) -> None:
        deadline = read_clock() + PRESENCE_DEADLINE
        ann.wait_for_event("presence_changed", PRESENCE_DEADLINE, user="bob", presence=presence)
        assert ann.run_command("list_contacts")["contacts"] == [
            {"user": "bob", "presence": presence, "display_name": "", "state": "mutual"}]
        library.wait_for_message({"presence": presence, "is_settable": presence != "unknown"},
                                 deadline - read_clock())
        terminal.wait_for_text(f"bob is {presence}.")
        terminal.type_line("list_contacts", f"{presence:<8} bob")

    wait_for_presence("online")
    for supernode in network.supernodes:
        network.signal_node(supernode, signal.SIGKILL)
    wait_for_presence("unknown")
    assert ann.try_command("set_presence", presence="unknown")["error"] == "invalid_argument"
    terminal.type_line("set_presence unknown", "must be online, away, busy or invisible")

    bob.run_command("set_presence", presence="busy")
    for supernode in network.supernodes:
        network.restart_node(supernode)
    wait_for_presence("busy")
