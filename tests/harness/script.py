"""Runs a script of tests/regression, and turns its verdict into an exit status.

The script is executed again as process 1 of new PID, mount and network namespaces, so that the
kernel releases every process and device when it ends.
"""

import inspect
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness.namespace import print_logs, run_shell

IS_CONTROL = "--control" in sys.argv
SETUP_FAILED = 2
# Process 1 adds it to its status, because Python and unshare report their own errors with 1.
STATUS_OFFSET = 10


def get_fleet_directory():
    return Path(os.environ["FLEET_DIRECTORY"])


def run_scenario(scenario, fleet_type, timeout_s=None, **fleet_options):
    """`scenario(fleet)` or `scenario(fleet, is_control)` returns (has_bug, finding)."""

    def report_finding():
        fleet = fleet_type(get_fleet_directory(), **fleet_options)
        has_bug, finding = _call_test(scenario, fleet)
        print(f"{'BUG' if has_bug else 'OK'}: {finding}")
        return int(bool(has_bug))

    run_isolated(report_finding, timeout_s=timeout_s or fleet_type.script_timeout_s,
                 is_in_memory=fleet_type.is_in_memory)


def run_isolated(main, download_files=None, timeout_s=None, is_in_memory=True):
    """Exits with the result of `main()` or `main(is_control)`, or with 2 after an exception or
    `timeout_s`. `download_files(directory)` runs first, while the machine's network is present."""
    if os.getpid() != 1 or "FLEET_DIRECTORY" not in os.environ:
        sys.exit(_run_in_namespaces(download_files))
    if timeout_s:
        signal.signal(signal.SIGALRM, lambda *_: _fail_setup(f"timeout after {timeout_s} s"))
        signal.alarm(timeout_s)
    try:
        run_shell("mount -t tmpfs tmpfs /run; ip link set lo up")
        if is_in_memory:
            run_shell(f"mount -t tmpfs -o mode=755 tmpfs {get_fleet_directory()}")
        _exit_process(_call_test(main))
    except Exception as error:
        traceback.print_exc()
        _fail_setup(repr(error))


def _call_test(function, *arguments):
    parameters = inspect.signature(function).parameters.values()
    required_count = sum(parameter.default is parameter.empty for parameter in parameters)
    return function(*(*arguments, IS_CONTROL)[:required_count])


def _run_in_namespaces(download_files):
    with tempfile.TemporaryDirectory(prefix="fleet", ignore_cleanup_errors=True) as directory:
        # Some scripts run overlayd or a guest as another user.
        os.chmod(directory, 0o755)
        # A tmpfs on the fleet's directory must not hide the downloaded files.
        fleet_directory = f"{directory}/fleet"
        os.mkdir(fleet_directory)
        try:
            if download_files:
                download_files(directory)
        except Exception as error:
            print(f"SETUP FAILED: {error!r}")
            return SETUP_FAILED
        environment = {
            key: value for key, value in os.environ.items() if not key.lower().endswith("_proxy")
        }
        status = subprocess.call(
            ["setpriv", "--pdeathsig", "KILL", "unshare", "--net", "--mount", "--pid", "--fork",
             "--kill-child", "--mount-proc", sys.executable, "-B", "-u", *sys.argv],
            env={**environment, "FLEET_DIRECTORY": fleet_directory},
        )
    return {STATUS_OFFSET: 0, STATUS_OFFSET + 1: 1}.get(status, SETUP_FAILED)


def _fail_setup(reason):
    print_logs(get_fleet_directory(), 10)
    print(f"SETUP FAILED: {reason}")
    _exit_process(SETUP_FAILED)


def _exit_process(status):
    """Does not wait for threads or child processes."""
    sys.stdout.flush()
    os._exit(STATUS_OFFSET + status)
