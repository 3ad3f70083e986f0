"""Confines the process to a network namespace of its own and generates the protobuf modules."""
import ctypes
import os
import subprocess
import sys
import tempfile
from pathlib import Path

CLONE_NEWNET = 0x40000000
PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ.get("OVERLAY_BIN_DIRECTORY", PROJECT_DIRECTORY / "build/bin"))

sys.path.append(str(PROJECT_DIRECTORY / "tests"))


def prepare_environment():
    """Returns the temporary directory of the modules."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"unshare: {os.strerror(ctypes.get_errno())}; run as root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(GRPC_ENABLE_FORK_SUPPORT="0", GRPC_VERBOSITY="NONE")
    directory = tempfile.TemporaryDirectory(prefix="overlay-protos-")
    source_directory = PROJECT_DIRECTORY / "src"
    subprocess.run(["protoc", f"-I{source_directory}", f"--python_out={directory.name}",
                    *(source_directory / "schema").glob("*.proto")], check=True)
    sys.path.insert(0, directory.name)
    return directory
