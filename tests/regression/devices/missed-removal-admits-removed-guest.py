#!/usr/bin/env python3
"""A VM is replaced while overlayd is down, and its guest must not get the new VM's port.

Both VMs have the same name and network. With --control, only the VM's `mac` is edited, and its
guest must be admitted.
"""

from harness import run_isolated
from name_reuse import check_name_reuse

run_isolated(lambda is_control: check_name_reuse(is_control, is_daemon_stopped=True))
