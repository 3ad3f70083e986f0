"""Runs the fast path's tests on Debian's kernels in QEMU."""

from pathlib import Path

from harness.debian_kernel import run_on_debian_kernel
from harness.namespace import BIN_DIRECTORY

DIRECTORY = Path(__file__).resolve().parent
VERIFIER_TEST = BIN_DIRECTORY.parent / "tests/bin/verifier_test"
RULE_PATHS_TEST = VERIFIER_TEST.with_name("rule_paths_test")
MODULES = ("geneve", "bonding", "8021q", "act_skbedit", "sch_fq", "sch_fq_codel", "sch_tbf",
           "xfrm_user")


def run_tests(version, name):
    arguments = [DIRECTORY.parent / "harness/run", DIRECTORY / name]
    assert run_on_debian_kernel(arguments, MODULES, version, timeout_s=580) == 0


def test_verifier_of_linux_6_1():
    assert run_on_debian_kernel([VERIFIER_TEST], version="6.1") == 0


def test_verifier_of_linux_6_12():
    assert run_on_debian_kernel([VERIFIER_TEST], version="6.12") == 0


def test_rules_on_linux_6_1():
    arguments = [RULE_PATHS_TEST, "--gtest_filter=*/Classifier*"]
    assert run_on_debian_kernel(arguments, version="6.1", timeout_s=580) == 0


def test_cutover_on_linux_6_1():
    run_tests("6.1", "test_cutover.py::test_connections_survive_every_step")


def test_cutover_on_linux_6_12():
    run_tests("6.12", "test_cutover.py::test_connections_survive_every_step")


def test_devices_of_linux_6_1():
    run_tests("6.1", "debian_cases.py")


def test_devices_of_linux_6_12():
    run_tests("6.12", "debian_cases.py")


def test_packet_fields_on_linux_6_1():
    run_tests("6.1", "test_packet_fields.py")


def test_packet_fields_on_linux_6_12():
    run_tests("6.12", "test_packet_fields.py")
