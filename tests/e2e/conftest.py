from collections.abc import Iterator
from pathlib import Path

import pytest

from driver import Network


@pytest.fixture
def network(tmp_path: Path) -> Iterator[Network]:
    """A new network of three replicas and four supernodes."""
    with Network(tmp_path) as started_network:
        yield started_network
