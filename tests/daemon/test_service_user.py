"""Commands that root runs on the directories of a service with its own user."""
import os

import pytest

SERVICE_USER_ID = 64123


@pytest.fixture
def host(fleet):
    instance = fleet.add_host()
    fleet.directory.chmod(0o755)
    for directory in instance.runtime_directory, instance.state_path.parent:
        directory.mkdir()
        os.chown(directory, SERVICE_USER_ID, SERVICE_USER_ID)
    return instance


@pytest.mark.parametrize("arguments, expected_status", [([], 2), (["--handover"], 4)])
def test_root_is_refused_before_it_creates_a_file(host, arguments, expected_status):
    result = host.run_subcommand(*arguments)
    assert result.returncode == expected_status
    assert f"user ID {SERVICE_USER_ID}" in result.stderr
    assert not os.listdir(host.runtime_directory)


def test_gate_leaves_files_that_the_service_can_open(host):
    assert host.run_subcommand("gate").returncode == 0
    assert {path.name: path.stat().st_uid for path in host.runtime_directory.iterdir()} == {
        name: SERVICE_USER_ID for name in ("lock", "ports", "record")}
