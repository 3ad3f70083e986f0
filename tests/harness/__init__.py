"""Builds a fleet of real programs in private namespaces. See README.md."""

from harness.fleet import Fleet
from harness.guest import Guest, LinuxGuest, TapGuest
from harness.host import Host
from harness.layout import Layout
from harness.namespace import Namespace, SetupError, poll_until, run_command, wait_until
from harness.stream import DatagramStream, FrameStream, Stream, TcpStream
from harness.underlay import RoutedUnderlay, SwitchedUnderlay, Underlay

__all__ = [
    "DatagramStream",
    "Fleet",
    "FrameStream",
    "Guest",
    "Host",
    "Layout",
    "LinuxGuest",
    "Namespace",
    "RoutedUnderlay",
    "SetupError",
    "Stream",
    "SwitchedUnderlay",
    "TapGuest",
    "TcpStream",
    "Underlay",
    "poll_until",
    "run_command",
    "wait_until",
]
