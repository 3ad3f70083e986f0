"""The pytest fixture `fleet`. The script `run` loads this plugin."""

import tempfile
from pathlib import Path

import pytest

from harness.fleet import Fleet


@pytest.fixture
def fleet():
    # /run is private and in memory, and vanishes with the process.
    with tempfile.TemporaryDirectory(dir="/run", ignore_cleanup_errors=True) as name:
        directory = Path(name)
        # FRR and dnsmasq drop their privileges.
        directory.chmod(0o755)
        instance = Fleet(directory)
        yield instance
        # pytest shows this output only for a test that has failed.
        instance.print_logs()
        instance.delete_fleet()
