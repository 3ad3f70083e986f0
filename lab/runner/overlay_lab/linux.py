"""System calls that Python 3.11 does not wrap."""

import ctypes
import os
import struct
from pathlib import Path

CLONE_NEWNS = 0x00020000
CLONE_NEWPID = 0x20000000
CLONE_NEWNET = 0x40000000
MS_BIND = 0x1000
MS_REC = 0x4000
MS_PRIVATE = 0x40000
PR_SET_PDEATHSIG = 1
SYS_BPF = 321
BPF_PROG_DETACH = 9
BPF_TCX_INGRESS = 46
BPF_TCX_EGRESS = 47
BPF_F_BEFORE = 8

_libc = ctypes.CDLL(None, use_errno=True)


def _check_result(result: int, call: str) -> None:
    if result != 0:
        code = ctypes.get_errno()
        raise OSError(code, f"{call}: {os.strerror(code)}")


def unshare(flags: int) -> None:
    _check_result(_libc.unshare(flags), f"unshare({flags:#x})")


def setns(descriptor: int, flags: int) -> None:
    _check_result(_libc.setns(descriptor, flags), f"setns({flags:#x})")


def mount(source: str, target: Path, filesystem: str = "", flags: int = 0,
          options: str = "") -> None:
    result = _libc.mount(source.encode(), bytes(target), filesystem.encode(),
                         ctypes.c_ulong(flags), options.encode())
    _check_result(result, f"mount({source}, {target})")


def umount(target: Path) -> None:
    _check_result(_libc.umount(bytes(target)), f"umount({target})")


def set_parent_death_signal(signal_number: int) -> None:
    _check_result(_libc.prctl(PR_SET_PDEATHSIG, ctypes.c_ulong(signal_number)), "prctl")


def signal_thread(process_id: int, thread_id: int, signal_number: int) -> None:
    _check_result(_libc.tgkill(process_id, thread_id, signal_number), f"tgkill({thread_id})")


def detach_first_program(interface_index: int, attach_type: int) -> None:
    attributes = struct.pack("IIII", interface_index, 0, attach_type, BPF_F_BEFORE)
    _check_result(_libc.syscall(SYS_BPF, BPF_PROG_DETACH, attributes, len(attributes)),
                  f"detach a program from interface {interface_index}")
