import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from select_test_directory import select_test_directory

# Each takes several minutes on one worker, so a late start would leave the other workers idle.
# test_storm.py takes twice as long as any of them.
LONGEST_FILES = {
    "test_absent_replicas.py", "test_interrupted_commands.py", "test_monitoring.py",
    "test_recovery.py", "test_replica_latency.py", "test_scenario_keys.py",
    "test_session_faults.py", "test_signed_history.py", "test_simulate.py",
    "test_stalled_replicas.py", "test_store_confirmation.py", "test_upgrade.py"}


def pytest_configure() -> None:
    tempfile.tempdir = os.environ["TMPDIR"] = select_test_directory()


def pytest_report_header() -> str:
    return f"temporary files: {tempfile.gettempdir()}"


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: (item.path.name != "test_storm.py",
                                 item.path.name not in LONGEST_FILES))


@pytest.fixture(autouse=True)
def remove_files_of_passed_test(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[None]:
    """etcd preallocates 125 MB for each member, which is over 30 GB in a whole run."""
    failure_count = request.session.testsfailed
    yield
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
