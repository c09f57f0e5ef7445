from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import Cluster, start_replicas
from driver import Network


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
