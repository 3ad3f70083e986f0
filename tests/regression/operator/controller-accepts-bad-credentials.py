#!/usr/bin/env python3
"""CT8: a controller with unusable credentials does not exit 2. --control leaves them intact."""
import shutil

from harness import BIN_DIRECTORY, IS_CONTROL, poll_until, run_scenario
from operator_setup import OperatorFleet


def test_credentials(fleet):
    fleet.start_fleet(1)
    other_key = (fleet.credentials / "operator/key.pem").read_bytes()
    utf16_authority = (fleet.credentials / "ca.pem").read_text().encode("utf-16")
    findings = []
    for index, (name, content) in enumerate(
            (("ca.pem", b""), ("ca.pem", utf16_authority), ("key.pem", other_key)), 1):
        directory = fleet.directory / f"credentials-{index}"
        shutil.copytree(fleet.credentials / "controller", directory)
        if not IS_CONTROL:
            (directory / name).write_bytes(content)
        process = fleet.start_process(
            f"replica{index}", BIN_DIRECTORY / "overlay-controller", "--etcd", "127.0.0.1:2379",
            "--listen", f"127.0.0.1:{7400 + index}", "--credentials", directory)
        poll_until(lambda: process.poll() is not None, 3)
        if process.poll() != (None if IS_CONTROL else 2):
            findings.append(f"{name} of {len(content)} bytes: exit status {process.poll()}, "
                            f"{fleet.read_log(f'replica{index}').splitlines()[-1]!r}")
    return bool(findings), "\n".join(findings) or "each exit status is as expected"


run_scenario(test_credentials, OperatorFleet)
