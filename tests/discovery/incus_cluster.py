"""The files and the part of the API of an Incus cluster that the agents read."""

import contextlib
import json
import shutil
import socketserver
import struct
import threading
import uuid
from urllib.parse import urlsplit

PROJECT = "shop"
RUNNING_STATUS_CODE = 103
# The size of the write buffer of Incus's WebSocket library.
FRAGMENT_SIZE = 4096
PING = b"\x89\x09keepalive"
PONG_SIZE = len(PING) + 4


def write_incus_instance(host, name, port, mac, device_keys=""):
    directory = host.directory / "incus/virtual-machines" / name
    directory.mkdir(parents=True)
    (directory / "backup.yaml").write_text(f"""container:
  config:
    volatile.eth0.host_name: {port}
    volatile.eth0.hwaddr: "{mac}"
  devices:
    eth0:
      type: nic
      {device_keys}
snapshots:
- config:
    volatile.eth1.host_name: {port}
    volatile.eth1.hwaddr: 10:66:6a:ff:ff:ff
""")


def encode_message(content):
    """Returns the WebSocket frames of a text message."""
    payload, frames = json.dumps(content).encode(), b""
    for offset in range(0, len(payload), FRAGMENT_SIZE):
        fragment = payload[offset:offset + FRAGMENT_SIZE]
        flags = (offset + FRAGMENT_SIZE >= len(payload)) << 7 | (offset == 0)
        frames += struct.pack("!BBH", flags, 126, len(fragment)) + fragment
    return frames


class IncusCluster:
    """Its storage is shared. Create it before the agents start."""

    def __init__(self, fleet):
        self.pong_count = 0
        self._instances, self._operations, self._listeners = {}, {}, []
        self._lock = threading.Lock()
        for host in fleet.hosts:
            (host.directory / "incus").mkdir()
            server = socketserver.ThreadingUnixStreamServer(
                str(host.directory / "incus/unix.socket"),
                lambda connection, *_, host=host: self._serve_request(host, connection))
            server.daemon_threads = True
            threading.Thread(target=server.serve_forever, daemon=True).start()

    def _serve_request(self, host, connection):
        request = connection.recv(4096)
        url = urlsplit(request.split()[1].decode())
        if url.path == "/1.0/events":
            return self._serve_events(connection)
        with self._lock:
            metadata = {
                "/1.0": {"environment": {"server_name": host.name, "server_clustered": True}},
                "/1.0/operations": {"running": list(self._operations.values())},
                **self._instances,
            }[url.path]
            body = json.dumps({"type": "sync", "metadata": metadata})
        connection.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + body.encode())

    def _serve_events(self, connection):
        with self._lock:
            connection.sendall(b"HTTP/1.1 101 Switching Protocols\r\n\r\n" + PING)
            self._listeners.append(connection)
        with contextlib.suppress(ConnectionError):
            while pong := connection.recv(PONG_SIZE):
                with self._lock:
                    self.pong_count += pong[:2] == b"\x8a\x89" and len(pong) == PONG_SIZE
        with self._lock:
            self._listeners.remove(connection)

    def _send_event(self, operation):
        for connection in self._listeners:
            with contextlib.suppress(ConnectionError):
                connection.sendall(encode_message({"type": "operation", "metadata": operation}))

    def start_operation(self, host, description, guest):
        operation = {
            "id": str(uuid.uuid4()), "description": description, "location": host.name,
            "status_code": RUNNING_STATUS_CODE, "metadata": {"progress": "0" * FRAGMENT_SIZE},
            "resources": {"instances": [f"/1.0/instances/{guest.name}?project={PROJECT}"]}}
        with self._lock:
            self._operations[operation["id"]] = operation
            self._send_event(operation)
        return operation["id"]

    def end_operation(self, operation_id, status_code=200):
        with self._lock:
            self._send_event({**self._operations.pop(operation_id), "status_code": status_code})

    def set_port_name(self, guest, port_name):
        with self._lock:
            self._instances[f"/1.0/instances/{guest.name}"] = {
                "config": {"volatile.eth0.host_name": port_name, "volatile.eth0.hwaddr": guest.mac},
                "expanded_devices": {"eth0": {"type": "nic"}, "root": {"type": "disk"}}}

    def add_guest(self, guest):
        self.set_port_name(guest, guest.port)
        write_incus_instance(guest.host, f"{PROJECT}_{guest.name}", guest.port, guest.mac)

    def migrate_guest(self, guest, host, on_prepared, on_resumed):
        """The callbacks are those of LinuxGuest.migrate_guest()."""
        old_host = guest.host
        migration = self.start_operation(old_host, "Migrating instance", guest)
        creation = self.start_operation(host, "Creating instance", guest)

        def move_config_volume():
            on_prepared()
            shutil.rmtree(old_host.directory / f"incus/virtual-machines/{PROJECT}_{guest.name}")

        guest.migrate_guest(host, move_config_volume, on_resumed)
        self.add_guest(guest)
        self.end_operation(creation)
        self.end_operation(migration)
