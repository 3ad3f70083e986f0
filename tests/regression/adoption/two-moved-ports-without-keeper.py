#!/usr/bin/env python3
"""Runs two-moved-ports-pass-flood.py with the device keeper paused from overlayd's stop on."""

import importlib
import os
import signal

from harness import Host
from device_keeper import get_keeper_pid, wait_for_mirror

stop_daemon = Host.stop_daemon


def stop_daemon_and_keeper(host):
    wait_for_mirror(host)
    stop_daemon(host)
    os.kill(get_keeper_pid(), signal.SIGSTOP)


Host.stop_daemon = stop_daemon_and_keeper
importlib.import_module("two-moved-ports-pass-flood")
