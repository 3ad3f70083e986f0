"""Runs the platforms' tests on Debian's Linux 6.12 in QEMU."""

import tempfile
from pathlib import Path

from harness.debian_kernel import run_on_debian_kernel
from harness.namespace import run_command

DIRECTORY = Path(__file__).resolve().parent
MODULES = ("dummy", "8021q", "openvswitch", "vport_vxlan")

# FRR 8.4, which Debian 12 has, ignores an `external` VXLAN device. The packages are not installed.
FRR_DOWNLOAD_SCRIPT = """
cd "$1"
mkdir -p lists/partial cache/archives/partial
touch status
echo deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] \\
  http://deb.debian.org/debian trixie main >sources.list
options="-qq -o Dir::Etc::SourceList=$1/sources.list -o Dir::Etc::SourceParts=- \\
  -o Dir::State::Lists=$1/lists -o Dir::State::Status=$1/status -o Dir::Cache=$1/cache"
apt-get $options update
apt-get $options install --download-only --no-install-recommends frr
for package in cache/archives/*.deb; do dpkg --extract "$package" .; done
chmod 755 .
"""


def run_tests(name, *variables):
    arguments = [*variables, DIRECTORY.parent / "harness/run", DIRECTORY / name]
    assert run_on_debian_kernel(arguments, MODULES, "6.12", timeout_s=580) == 0


def test_incus_on_debian():
    run_tests("debian_cases.py::test_incus_with_vlan_filtering")


def test_other_vlans_on_debian():
    run_tests("debian_cases.py::test_other_vlans_are_refused_and_stay_apart")


def test_refusals_on_debian():
    run_tests("debian_cases.py::test_open_vswitch_and_an_external_device_are_refused_by_name")


def test_single_device_with_frr_on_debian():
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        run_command("sh", "-ec", FRR_DOWNLOAD_SCRIPT, "sh", directory)
        run_tests("single_device_cases.py::test_rollout_with_frr", f"FRR_ROOT={directory}")


def test_single_device_isolation_on_debian():
    run_tests("single_device_cases.py::test_vlans_stay_apart_and_lose_nothing")


def test_single_device_filters_on_debian():
    run_tests("single_device_cases.py::test_late_qdisc_and_filter_apply")


def test_single_device_move_on_debian():
    run_tests("single_device_cases.py::test_move_changes_no_entry_of_another_vlan")


def test_single_device_refusals_on_debian():
    run_tests("single_device_cases.py::test_unsupported_settings_are_refused_and_blocked")
