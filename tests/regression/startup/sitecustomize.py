"""Makes an uncaught exception exit with CRASH_STATUS. Python's own status, 1, means "bug present".

The interpreter imports this module at its start, because `run` adds the directory to PYTHONPATH.
"""
import os
import sys

CRASH_STATUS = 3


def exit_on_exception(*exception_info):
    sys.__excepthook__(*exception_info)
    sys.stdout.flush()
    sys.stderr.flush()
    os._exit(CRASH_STATUS)


sys.excepthook = exit_on_exception
