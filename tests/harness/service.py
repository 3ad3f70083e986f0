"""The processes of the control plane, and the readiness notification of all services."""

import contextlib
import itertools
import os
import socket
import time

from harness.namespace import BIN_DIRECTORY, run_command

_socket_indexes = itertools.count()


class NotifySocket:
    """Receives what a process with `environment` sends to its service manager."""

    def __init__(self, directory):
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self.socket.bind(f"{directory}/notify{next(_socket_indexes)}.sock")
        self.environment = {**os.environ, "NOTIFY_SOCKET": self.socket.getsockname()}

    def receive_notification(self, timeout_s):
        """Returns None after `timeout_s`."""
        self.socket.settimeout(timeout_s)
        with contextlib.suppress(TimeoutError):
            return self.socket.recv(4096).decode()

    def poll_until_ready(self, process, timeout_s):
        """Returns whether `process` has sent READY=1 within `timeout_s`, and closes the socket."""
        deadline = time.monotonic() + timeout_s
        with self.socket:
            while time.monotonic() < deadline:
                has_exited = process.poll() is not None
                if (notification := self.receive_notification(0.05)) is None:
                    if has_exited:
                        break
                elif "READY=1" in notification:
                    return True
        return False


class Service:
    """A command that can be killed and started again. It has the attributes of its Popen."""

    def __init__(self, namespace, name, endpoint, command):
        self.namespace, self.name, self.endpoint, self.command = namespace, name, endpoint, command
        self.log_path = namespace.get_log_path(name)
        self.process = None
        self.is_killed = False

    def __getattr__(self, name):
        return getattr(self.process, name)

    def start(self, **options):
        self.process = self.namespace.start_process(self.name, *self.command, **options)
        self.is_killed = False
        return self

    def start_until_ready(self, timeout_s):
        """Returns whether the new process has sent READY=1 within `timeout_s`."""
        notify_socket = NotifySocket(self.namespace.fleet.directory)
        self.start(env=notify_socket.environment)
        return notify_socket.poll_until_ready(self.process, timeout_s)

    def kill(self):
        self.process.kill()
        self.process.wait()
        self.is_killed = True


class EtcdMember(Service):
    """`peer_endpoints` has the peer endpoint of each member of the cluster, by name."""

    def __init__(self, namespace, name, endpoint, peer_endpoints, options=()):
        self.data_directory = namespace.fleet.directory / name
        peer_url = f"http://{peer_endpoints[name]}"
        self._identity = [
            "--name", name, "--data-dir", self.data_directory,
            "--initial-advertise-peer-urls", peer_url, "--initial-cluster",
            ",".join(f"{member}=http://{peer}" for member, peer in peer_endpoints.items()),
        ]
        super().__init__(namespace, name, endpoint, [
            "etcd", "--listen-client-urls", f"http://{endpoint}", "--advertise-client-urls",
            f"http://{endpoint}", "--listen-peer-urls", peer_url, *self._identity, *options,
        ])

    def restore_snapshot(self, path):
        """Creates the data directory, which must not exist."""
        run_command("etcdctl", "snapshot", "restore", path, *self._identity,
                    env={**os.environ, "ETCDCTL_API": "3"})


class Controller(Service):
    def __init__(self, namespace, name, endpoint, credentials, etcd_endpoints, http_endpoint=None,
                 options=(), bin_directory=BIN_DIRECTORY):
        self.http_endpoint = http_endpoint
        super().__init__(namespace, name, endpoint, [
            bin_directory / "overlay-controller", "--listen", endpoint,
            *(["--http-listen", http_endpoint] if http_endpoint else []),
            "--credentials", credentials, "--etcd", ",".join(etcd_endpoints), *options,
        ])
