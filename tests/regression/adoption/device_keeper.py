"""Finds the device keeper of a fleet with one adopted host."""

from pathlib import Path

from harness import wait_until


def get_keeper_pid():
    # The fleet has its own PID namespace.
    [pid] = [int(path.parent.name) for path in Path("/proc").glob("[0-9]*/comm")
             if path.read_text().strip() == "overlay-devices"]
    return pid


def wait_for_mirror(host):
    wait_until(lambda: "overlayd-mirror" in host.run_shell("nft list tables"),
               "the device keeper has a mirror of the tables")
