"""tools/measure_commands.py on tiny inputs. The tool itself checks every reply."""

import subprocess

import pytest

from driver import REPOSITORY


@pytest.mark.parametrize("arguments, expected_row", [
    ("client --contacts 60", "| `sign_out` |"),
    ("account --contacts 60", "| `admin delete-account` |"),
    ("inbox --contacts 3", "| `set_call_policy` |"),
    ("operator --accounts 100", "| `restore` |"),
])
def test_every_command_succeeds(arguments: str, expected_row: str) -> None:
    assert expected_row in subprocess.check_output(
        [REPOSITORY / "tools/measure_commands.py", *arguments.split(), "--repeat=1"], text=True)
