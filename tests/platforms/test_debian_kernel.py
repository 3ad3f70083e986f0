"""Runs the platforms' tests on Debian's Linux 6.12 in QEMU."""

from pathlib import Path

from harness.debian_kernel import run_on_debian_kernel

DIRECTORY = Path(__file__).resolve().parent
MODULES = ("dummy", "8021q", "openvswitch", "vport_vxlan")


def run_tests(name):
    arguments = [DIRECTORY.parent / "harness/run", DIRECTORY / name]
    assert run_on_debian_kernel(arguments, MODULES, "6.12", timeout_s=580) == 0


def test_incus_on_debian():
    run_tests("debian_cases.py::test_incus_with_vlan_filtering")


def test_other_vlans_on_debian():
    run_tests("debian_cases.py::test_other_vlans_are_refused_and_stay_apart")


def test_refusals_on_debian():
    run_tests("debian_cases.py::test_open_vswitch_and_an_external_device_are_refused_by_name")
