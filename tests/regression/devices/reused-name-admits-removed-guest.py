#!/usr/bin/env python3
"""A removed VM's guest must not get the port of a new VM with that name in the same network.

With --control, only the VM's `mac` is edited, and its guest must be admitted.
"""

from harness import run_isolated
from name_reuse import check_name_reuse

run_isolated(lambda is_control: check_name_reuse(is_control, is_daemon_stopped=False))
