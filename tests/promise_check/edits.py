"""An operator's edits and exports. It records each command and its result, and judges nothing."""

import asyncio
import itertools
import tomllib

from plan import EDITED_NETWORK, EDITED_PORT, EDITED_VM, STATEFUL_NETWORK

# Shorter than some outages, so that some commands end with an unknown result.
COMMAND_TIMEOUT_S = 2
MAX_REMOVABLE_COUNT = 40
FIRST_NUMBER = 10_000


def parse_export(text):
    """Returns the values that the edits and the moves can change, by key."""
    inventory = tomllib.loads(text)
    values = {f"tag/{name}": number for name, number in inventory.get("tags", {}).items()}
    for network in inventory["network"]:
        values[f"network/{network['name']}"] = network["vni"]
        if network["name"] == EDITED_NETWORK:
            values |= {f"rule/{rule['name']}": rule["source_tag"]
                       for rule in network.get("rules", [])}
    for vm in inventory["vm"]:
        values[f"host/{vm['name']}"] = vm["host"]
        if vm["name"] == EDITED_VM:
            values[f"tags/{EDITED_VM}"] = next(iter(vm.get("tags", [])), None)
    return values


class Editor:
    def __init__(self, fleet):
        self._fleet = fleet
        self._get_time_ns = fleet.machines.get_time_ns
        self._numbers = itertools.count(FIRST_NUMBER)
        self._removals = []
        self._is_port_allowed = False

    async def edit_inventory(self, generator):
        """Makes one edit, and often reads the inventory after it."""
        key, value, arguments = self._draw_edit(generator)
        start_ns = self._get_time_ns()
        status, _ = await self._fleet.try_overlayctl(*arguments, timeout_s=COMMAND_TIMEOUT_S)
        self._fleet.add_event("edit", start_ns, key=key, value=value, status=status)
        if generator.random() < 0.5:
            await self._read_inventory()

    def _draw_edit(self, generator):
        """Returns the key, its new value or None for a removal, and the command's arguments."""
        if generator.random() < len(self._removals) / MAX_REMOVABLE_COUNT:
            return self._removals.pop(generator.randrange(len(self._removals)))
        number = next(self._numbers)
        kind, name, text = generator.choice(["tag", "network", "rule", "tags"]), f"n{number}", str(
            number)
        if kind == "tags":
            return f"tags/{EDITED_VM}", number, ["vm", "set-tags", EDITED_VM, text]
        addition, removal = {
            "tag": ([name, text], [name]),
            "network": ([name, "--vni", text], [name]),
            "rule": ([EDITED_NETWORK, "deny", "--from", text, "--name", name],
                     [EDITED_NETWORK, name])}[kind]
        self._removals.append((f"{kind}/{name}", None, [kind, "remove", *removal]))
        return f"{kind}/{name}", number, [kind, "add", *addition]

    async def _read_inventory(self, is_final=False):
        start_ns = self._get_time_ns()
        status, output = await self._fleet.try_overlayctl("export", timeout_s=COMMAND_TIMEOUT_S)
        if status == 0:
            self._fleet.add_event("export", start_ns, values=parse_export(output),
                                  is_final=is_final)
        return status == 0

    async def read_final_inventory(self):
        """The run's own timeout ends the attempts."""
        while not await self._read_inventory(is_final=True):
            await asyncio.sleep(1)

    async def toggle_rule(self):
        """Allows or denies EDITED_PORT, and returns once the command says that it is in effect."""
        self._is_port_allowed = not self._is_port_allowed
        start_ns = self._get_time_ns()
        try:
            await self._fleet.run_overlayctl(
                "rule", "add" if self._is_port_allowed else "remove", STATEFUL_NETWORK, "allow",
                "--protocol", "udp", "--ports", str(EDITED_PORT), "--wait")
        finally:
            self._fleet.add_event("rule", start_ns, is_allowed=self._is_port_allowed)
