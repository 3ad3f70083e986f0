"""Ports whose VM, device or socket changes its name or namespace, across restarts of overlayd."""
import contextlib
import os
import signal
import socket
import subprocess
import sys

import pytest
from harness import wait_until
from schema import tables_pb2
from scripted_fleet import TIMEOUT, VNI
from windowed_stream import FrameStream

# VHOST_USER_GET_FEATURES. A guest prints whether each connection that it is told to make is served.
GUEST_PROGRAM = """
import socket, struct, sys
for path in sys.stdin:
    try:
        if path.strip():
            connection = socket.socket(socket.AF_UNIX)
            connection.settimeout(10)
            connection.connect(path.strip())
        connection.send(struct.pack("III", 1, 1, 0))
        print(len(connection.recv(20)) == 20, flush=True)
    except OSError:
        print(False, flush=True)
"""


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def has_interface(name):
    return name in dict(socket.if_nameindex()).values()


class GuestProcess(subprocess.Popen):
    def __init__(self):
        super().__init__([sys.executable, "-c", GUEST_PROGRAM], stdin=subprocess.PIPE,
                         stdout=subprocess.PIPE, text=True)

    def is_served(self, socket_path=""):
        """Without `socket_path`, uses the last connection."""
        print(socket_path, file=self.stdin, flush=True)
        return self.stdout.readline() == "True\n"


def publish_tables(fleet):
    fleet.controller.publish_tables()
    wait_until(lambda: fleet.controller.get_status("host-1").saved_revision
               == fleet.controller.tables.revision)


def restart_daemon(host):
    host.process.kill()
    host.start_daemon()


@pytest.fixture
def vhost_host(fleet):
    """One host with the vhost-user VM vm-1."""
    host = fleet.add_host()
    fleet.controller.tables.vms[0].port_type = tables_pb2.PORT_TYPE_VHOST_USER
    host.start_daemon()
    return host


def test_guest_of_renamed_vm_stays_connected_and_can_reconnect(fleet, vhost_host):
    old_path, new_path = (vhost_host.runtime_directory / "ports" / f"{name}.sock"
                          for name in ("vm-1", "renamed"))
    with GuestProcess() as guest:
        assert guest.is_served(old_path)
        fleet.controller.tables.vms[0].name = "renamed"
        publish_tables(fleet)
        assert guest.is_served()
        vhost_host.hand_over()
        assert guest.is_served()
        restart_daemon(vhost_host)
        with GuestProcess() as other_guest:
            assert not other_guest.is_served(old_path)
            wait_until(lambda: f"process {other_guest.pid}," in vhost_host.get_status()["error"])
        wait_until(lambda: not vhost_host.get_status()["error"])
        assert guest.is_served(old_path)
    wait_until(lambda: not old_path.is_symlink())
    with GuestProcess() as next_guest:
        assert next_guest.is_served(new_path)


def test_address_of_a_removed_vm_is_not_reserved_for_its_running_guest(fleet, vhost_host):
    old_path, new_path = (vhost_host.runtime_directory / "ports" / f"{name}.sock"
                          for name in ("vm-1", "successor"))
    with GuestProcess() as guest, GuestProcess() as next_guest:
        assert guest.is_served(old_path)
        vm = fleet.controller.tables.vms.pop(0)
        publish_tables(fleet)
        restart_daemon(vhost_host)
        vm.name = "successor"
        vm.id = 7
        fleet.controller.tables.vms.append(vm)
        publish_tables(fleet)
        assert not guest.is_served(old_path)
        assert next_guest.is_served(new_path)


@pytest.mark.parametrize("is_daemon_down", [False, True])
def test_name_leads_a_running_guest_to_no_other_network(fleet, vhost_host, is_daemon_down):
    path = vhost_host.runtime_directory / "ports" / "vm-1.sock"
    with GuestProcess() as guest:
        assert guest.is_served(path)
        if is_daemon_down:
            vhost_host.process.kill()
        fleet.controller.tables.networks.add(name="other", vni=VNI + 1)
        fleet.controller.tables.vms[0].vni = VNI + 1
        if is_daemon_down:
            vhost_host.start_daemon()
        publish_tables(fleet)
        assert not guest.is_served(path)
        wait_until(lambda: f"refuses process {guest.pid}" in vhost_host.get_status()["error"])
        with GuestProcess() as next_guest:
            assert next_guest.is_served(path)
    wait_until(lambda: not vhost_host.get_status()["error"])


def test_renamed_device_is_found_after_a_restart(fleet):
    first, second = fleet.start_pair()
    run_ip(f"link set {first.interface} down")
    run_ip(f"link set {first.interface} name renamed0 up")
    try:
        restart_daemon(first)
        assert not has_interface(first.interface)
        first.interface = "renamed0"
        with FrameStream(second.open_guest(), first.open_guest()) as stream:
            stream.wait_for_progress()
    finally:
        run_ip("link delete renamed0")


@contextlib.contextmanager
def move_device_away(host):
    """Yields a function that tells whether a process has the device open."""
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read line"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as guest:
        guest.stdout.readline()
        run_ip(f"link set {host.interface} netns {guest.pid}")
        command = ["nsenter", f"--target={guest.pid}", "--net", "ip", "link", "set", host.interface]
        subprocess.run([*command, "up"], check=True)
        command[-2] = "show"
        yield lambda: b"LOWER_UP" in subprocess.check_output(command)


WITHOUT_SYS_ADMIN = ["setpriv", "--bounding-set=-sys_admin"]


def test_moved_device_is_found_after_a_restart(fleet):
    host = fleet.add_host()
    host.start_daemon()
    with move_device_away(host) as is_open:
        assert "FDSTORE=1" in host.process.receive_notification()
        restart_daemon(host)
        assert is_open() and not has_interface(host.interface)


def test_moved_device_that_cannot_be_entered_is_reported(fleet):
    host = fleet.add_host()
    host.start_daemon()
    with move_device_away(host) as is_open:
        wait_for_stored_descriptor(host)
        host.process.kill()
        # The device keeper would pass the device on.
        (host.runtime_directory / "devices.sock").unlink()
        wait_until(lambda: not is_open())
        host.launch_process(wrapper=WITHOUT_SYS_ADMIN).wait_until_ready()
        assert "is in the network namespace" in host.get_status()["error"]
        assert not has_interface(host.interface)


def test_service_manager_keeps_a_moved_device_for_an_unprivileged_restart(fleet):
    host = fleet.add_host()
    host.start_daemon()
    with move_device_away(host) as is_open:
        host.process.notify_socket.settimeout(TIMEOUT)
        message, [descriptor], _, _ = socket.recv_fds(host.process.notify_socket, 4096, 1)
        fields = dict(line.split("=") for line in message.decode().splitlines())
        assert fields["FDSTORE"] == "1"
        host.process.kill()
        # As systemd passes it, by sd_listen_fds(3).
        script = 'exec 3<&0; LISTEN_PID=$$ LISTEN_FDS=1 LISTEN_FDNAMES=$0 exec "$@" </dev/null'
        host.launch_process(wrapper=["sh", "-c", script, fields["FDNAME"], *WITHOUT_SYS_ADMIN],
                            stdin=descriptor).wait_until_ready()
        os.close(descriptor)
        assert is_open() and not has_interface(host.interface)
        assert not host.get_status()["error"]


def wait_for_stored_descriptor(host):
    """Returns once the device keeper has it too. The keeper serves its requests in order."""
    assert "FDSTORE=1" in host.process.receive_notification()
    host.get_status()
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as keeper:
        keeper.settimeout(TIMEOUT)
        keeper.connect(str(host.runtime_directory / "devices.sock"))
        keeper.send(b"!")
        assert keeper.recv(16) == b"!"


@pytest.mark.parametrize("is_record_lost", [False, True])
def test_keeper_holds_a_moved_device_across_unprivileged_restarts(fleet, is_record_lost):
    host = fleet.add_host()
    host.process = host.launch_process(wrapper=WITHOUT_SYS_ADMIN).wait_until_ready()
    with move_device_away(host) as is_open:
        for _ in range(2):
            wait_for_stored_descriptor(host)
            host.process.kill()
            if is_record_lost:
                (host.runtime_directory / "record").write_bytes(b"")
            host.process = host.launch_process(wrapper=WITHOUT_SYS_ADMIN).wait_until_ready()
            assert is_open() and not has_interface(host.interface)
            assert not host.get_status()["error"]


def test_moved_device_is_reported_after_the_record_is_lost(fleet):
    host = fleet.add_host()
    host.start_daemon()
    with move_device_away(host) as is_open:
        wait_for_stored_descriptor(host)
        host.process.kill()
        (host.runtime_directory / "devices.sock").unlink()
        wait_until(lambda: not is_open())
        (host.runtime_directory / "record").write_bytes(b"")
        host.start_daemon()
        assert "did not record" in host.get_status()["error"]
        assert not has_interface(host.interface)


def test_device_that_moves_on_to_a_second_namespace_is_found(fleet):
    host = fleet.add_host()
    host.start_daemon()
    with subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; read line"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as second_guest:
        second_guest.stdout.readline()
        host.process.handle.send_signal(signal.SIGSTOP)
        subprocess.run(["unshare", "--net", "sh", "-ec",
                        f"nsenter --target={os.getpid()} --net ip link set $0 netns $$; "
                        f"ip link set $0 netns {second_guest.pid}", host.interface], check=True)
        host.process.handle.send_signal(signal.SIGCONT)
        wait_for_stored_descriptor(host)
        restart_daemon(host)
        assert not has_interface(host.interface) and not host.get_status()["error"]
