"""overlay-fabric as the underlay."""

import itertools
import json
import socket
import subprocess
import threading

from harness.namespace import BIN_DIRECTORY, Namespace, SetupError


class FabricUnderlay(Namespace):
    """Its own namespace is the endpoint "operator". Host N has 10.64.0.(N + 1)."""

    has_local_hosts = False

    def __init__(self, fleet):
        super().__init__(fleet, "operator")
        self.process = None
        self._stream = None
        self._lock = threading.Lock()
        self._rule_indexes = itertools.count()

    def get_host_address(self, index):
        return f"10.64.0.{index + 1}"

    def connect_host(self, host):
        """start_fabric() connects all endpoints at once."""

    def start_fabric(self, addresses, paths, endpoint_keys):
        """`addresses` and `endpoint_keys` are by the name of an existing namespace."""
        directory = self.fleet.directory
        config = {
            "version": 1,
            "seed": 1,
            "mtu": 1600,
            "paths": paths,
            "control_socket": f"{directory}/fabric.sock",
            "output_directory": str(directory),
            "endpoints": [
                {"name": name, "address": address, "namespace": f"/run/netns/{name}",
                 **endpoint_keys.get(name, {})}
                for name, address in addresses.items()
            ],
        }
        (directory / "fabric.json").write_text(json.dumps(config))
        self.process = subprocess.Popen(
            [BIN_DIRECTORY / "overlay-fabric", "--config", directory / "fabric.json"],
            stdout=subprocess.PIPE,
        )
        self._processes.append(self.process)
        if self.process.stdout.readline() != b"ready\n":
            raise SetupError("overlay-fabric did not start")
        connection = socket.socket(socket.AF_UNIX)
        connection.connect(config["control_socket"])
        self._stream = connection.makefile("rw")

    def send_command(self, command, **keys):
        with self._lock:
            print(json.dumps({"command": command, **keys}), file=self._stream, flush=True)
            reply = json.loads(self._stream.readline())
        if not reply["ok"]:
            raise SetupError(f"overlay-fabric refused {command}: {reply['error']}")
        return reply

    def add_rule(self, effect, **match):
        """Returns the rule's ID."""
        rule_id = f"rule{next(self._rule_indexes)}"
        self.send_command("set_rule", rule={"id": rule_id, "match": match, "effect": effect})
        return rule_id

    def remove_rule(self, rule_id):
        self.send_command("remove_rule", id=rule_id)
