import tempfile
from pathlib import Path

import pytest
from control_environment import prepare_environment


def pytest_configure(config):
    config.add_cleanup(prepare_environment().cleanup)


@pytest.fixture
def make_cluster():
    """Returns a function that starts one Cluster, which is stopped and checked after the test."""
    from mock_cluster import Cluster
    with tempfile.TemporaryDirectory(prefix="overlay-control-") as directory:
        cluster = Cluster(Path(directory))
        try:
            yield cluster.start
        finally:
            cluster.stop()
            print(cluster.read_logs())
        assert cluster.violations == []
        assert cluster.find_crashes() == []


@pytest.fixture
def cluster(make_cluster):
    """One etcd member, two controllers and four mock hosts that have confirmed `legacy`."""
    return make_cluster().start_fleet(4)
