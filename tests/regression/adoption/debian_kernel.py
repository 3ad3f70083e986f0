"""Runs the calling script on Debian's cloud kernel, for modules that this kernel lacks."""

import importlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2]))
qemu = importlib.import_module("harness.debian_kernel")


def run_on_debian_kernel(*modules):
    """Returns only in the guest. Otherwise exits with the script's status in the guest."""
    if qemu.is_on_debian_kernel():
        return
    try:
        status = qemu.run_on_debian_kernel([sys.executable, "-B", *sys.argv], modules)
    except Exception as error:
        print(f"SETUP FAILED: {error!r}")
        status = 2
    sys.exit(status)
