#!/usr/bin/env python3
"""BK8: `overlayctl credentials` overwrites existing keys if one root file is missing.

--control deletes no file.
"""
from harness import IS_CONTROL, run_scenario
from operator_setup import OperatorFleet


def test_existing_keys(fleet):
    findings = []
    for missing_name, kept_name in (("ca.pem", "ca.key"), ("control.key", "hosts/h1/control.key")):
        directory = fleet.directory / f"without-{missing_name}"
        fleet.run_overlayctl("credentials", directory, "--host", "h1")
        expected_key = (directory / kept_name).read_text()
        if not IS_CONTROL:
            (directory / missing_name).unlink()
        result = fleet.run_overlayctl("credentials", directory, check=False)
        if (directory / kept_name).read_text() != expected_key:
            findings.append(f"without {missing_name}, {kept_name} was overwritten (exit status "
                            f"{result.returncode}, {result.output.split(' in ')[0]!r})")
    return bool(findings), "; ".join(findings) or "every existing key was kept"


run_scenario(test_existing_keys, OperatorFleet)
