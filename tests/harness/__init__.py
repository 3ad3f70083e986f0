"""Builds a fleet of real programs in private namespaces. See README.md."""

# flake8: noqa: F401

from harness.base_fleet import BaseFleet
from harness.daemon_host import DaemonHost
from harness.fabric import FabricUnderlay
from harness.fleet import Fleet
from harness.guest import (BROADCAST_MAC, IFF_TAP_NO_PI, TUNSETIFF, Guest, LinuxGuest, TapGuest,
                           count_delivered, wait_for_delivery)
from harness.host import Host
from harness.inventory import format_entry, format_inventory, format_mac, make_mac, parse_mac
from harness.layout import Layout
from harness.namespace import (BIN_DIRECTORY, LIBC, SO_RCVBUFFORCE, Namespace, SetupError,
                               enter_namespace, open_socket, poll_until, run_command, run_shell,
                               set_wait_defaults, wait_until)
from harness.port_guest import PortGuest, UdpGuest
from harness.script import IS_CONTROL, get_fleet_directory, run_isolated, run_scenario
from harness.service import Controller, EtcdMember, NotifySocket
from harness.stream import DatagramStream, FrameStream, Stream, TcpStream
from harness.udp_stream import UdpFrameStream, count_faults
from harness.underlay import (CONTROLLER_ADDRESS, LoopbackUnderlay, RoutedUnderlay, SubnetUnderlay,
                              SwitchedUnderlay, Underlay)
from harness.vhost_user import VirtioDriver
