"""Runs the tests in network and mount namespaces of their own, with hosts on 127.0.1.x."""
import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

CLONE_NEWNS = 0x00020000
CLONE_NEWNET = 0x40000000
SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"

sys.path.append(str(Path(__file__).resolve().parents[1]))


def pytest_configure(config):
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS | CLONE_NEWNET) != 0:
        raise pytest.UsageError(f"unshare: {os.strerror(ctypes.get_errno())}; run as root")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    Path("/proc/sys/net/ipv6/conf/default/disable_ipv6").write_text("1")
    suppressions_path = Path(__file__).resolve().with_name("tsan-suppressions.txt")
    os.environ.setdefault("TSAN_OPTIONS", f"suppressions={suppressions_path}")

    module_directory = tempfile.TemporaryDirectory(prefix="overlay-protos-")
    config.add_cleanup(module_directory.cleanup)
    files = ["schema/tables", "schema/diagnostics", "schema/host_api", "daemon/admin"]
    subprocess.run(["protoc", f"-I{SOURCE_DIRECTORY}", f"--python_out={module_directory.name}",
                    *[f"{name}.proto" for name in files]], check=True)
    sys.path.insert(0, module_directory.name)


@pytest.fixture
def fleet():
    from scripted_fleet import ScriptedFleet
    with tempfile.TemporaryDirectory(prefix="overlayd-") as directory:
        with ScriptedFleet(Path(directory)) as instance:
            yield instance
