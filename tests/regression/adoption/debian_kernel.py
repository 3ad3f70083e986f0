"""Runs the calling script on Debian's cloud kernel, for modules that this kernel lacks."""

import sys

from harness import debian_kernel as qemu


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
