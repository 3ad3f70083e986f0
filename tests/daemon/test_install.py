"""What `cmake --install` produces. packaging/verify-package also runs it under systemd."""
import shutil
import subprocess

import pytest
from harness import BIN_DIRECTORY

PROGRAMS = ["overlay-adopt", "overlay-controller", "overlayctl", "overlayd", "overlayd-geneve",
            "overlayd-vxlan"]


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    subprocess.run(["cmake", "--install", BIN_DIRECTORY.parent, "--prefix", directory], check=True)
    yield directory
    shutil.rmtree(directory)


def test_every_program_has_help_and_version(prefix):
    paths = sorted((prefix / "bin").iterdir())
    assert {path.name for path in paths} >= {*PROGRAMS, "overlay-lab"}
    for path in paths:
        assert "usage" in subprocess.check_output([path, "--help"], text=True).lower()
        assert subprocess.check_output([path, "--version"], text=True).startswith(f"{path.name} ")


@pytest.mark.parametrize("program", PROGRAMS)
def test_completion_file_registers_its_program(prefix, program):
    path = prefix / "share" / "bash-completion" / "completions" / program
    subprocess.run(["bash", "-ec", 'source "$0"; complete -p "$1"', path, program], check=True)


def test_systemd_accepts_the_units(prefix):
    # The units name programs without a directory. This mount is private to the test.
    subprocess.run(["mount", "--bind", prefix / "bin", "/usr/local/sbin"], check=True)
    units = sorted((prefix / "lib" / "systemd" / "system").iterdir())
    result = subprocess.run(["systemd-analyze", "verify", *units], capture_output=True, text=True)
    subprocess.run(["umount", "/usr/local/sbin"], check=True)
    assert len(units) == 6 and result.returncode == 0 and "overlay" not in result.stderr


def test_schema_of_the_operator_api_compiles_by_itself(prefix, tmp_path):
    subprocess.run(["protoc", f"--python_out={tmp_path}", "schema/operator_api.proto"],
                   cwd=prefix / "share" / "overlay", check=True)


def test_example_configuration_matches_generated_credentials(prefix, tmp_path):
    subprocess.run([prefix / "bin" / "overlayctl", "credentials", tmp_path / "credentials",
                    "--host", "host-1"], check=True)
    (tmp_path / "credentials" / "hosts" / "host-1").rename(tmp_path / "host")
    config = shutil.copy(prefix / "share/doc/overlay/examples/overlayd.toml", tmp_path)
    subprocess.run([prefix / "bin" / "overlayd", "--config", config, "check"], check=True)
