#!/usr/bin/env python3
"""A VM is replaced while overlayd is down, and its guest must not get the new VM's port.

Both VMs have the same name and network. With --control, only the VM's `mac` is edited, and its
guest must be admitted.
"""

from device_fleet import run_in_private_namespaces
from name_reuse import check_name_reuse

run_in_private_namespaces(lambda is_control: check_name_reuse(is_control, is_daemon_stopped=True))
