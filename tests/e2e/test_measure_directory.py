"""tools/measure_directory.py on tiny inputs."""

import json
import subprocess
from pathlib import Path

from driver import REPOSITORY


def run_tool(work_directory: Path, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [REPOSITORY / "tools/measure_directory.py", f"--work-directory={work_directory}",
         "--accounts=200", "--users=100", "--sign-ins=20", "--seconds=1", "--start-timeout=45",
         *arguments], capture_output=True, text=True, timeout=120, check=False)


def test_second_run_uses_the_import_of_the_first(tmp_path: Path) -> None:
    for is_first_run in (True, False):
        result = run_tool(tmp_path)
        assert result.returncode == 0, result.stderr
        events = {event["event"]: event for event in map(json.loads, result.stdout.splitlines())}
        assert ("imported" in events) == is_first_run
        assert events["measured"]["resume"]["succeeded"] > 0


def test_replica_that_exits_ends_the_run_with_its_message(tmp_path: Path) -> None:
    result = run_tool(tmp_path, "--set=threads=0")
    assert result.returncode == 1
    assert "exited with status 2" in result.stderr and "threads" in result.stderr
