import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, start_replicas
from driver import Network

# Each takes several minutes on one worker, so a late start would leave the other workers idle.
LONGEST_FILES = {"test_storm.py", "test_interrupted_commands.py", "test_recovery.py",
                 "test_models.py"}


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    items.sort(key=lambda item: item.path.name not in LONGEST_FILES)


@pytest.fixture(autouse=True)
def remove_files_of_passed_test(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[None]:
    """etcd preallocates 125 MB for each member, which is over 30 GB in a whole run."""
    failure_count = request.session.testsfailed
    yield
    if request.session.testsfailed == failure_count:
        shutil.rmtree(tmp_path, ignore_errors=True)


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    """A new network of three replicas and four supernodes."""
    with Network(tmp_path) as started_network:
        yield started_network


@pytest.fixture
def cluster(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """Serving replicas with imported accounts: three, or as many as the indirect parameter says."""
    with Cluster(tmp_path, getattr(request, "param", 3)) as started_cluster:
        started_cluster.import_accounts()
        start_replicas(started_cluster.replicas)
        yield started_cluster
