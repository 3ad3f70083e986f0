"""MAC addresses, and the text of inventories. An entry has the keys of docs/inventory.md."""

import json


def make_mac(number):
    return (0x020000000000 + number).to_bytes(6, "big")


def format_mac(number):
    return make_mac(number).hex(":")


def parse_mac(text):
    return bytes.fromhex(text.replace(":", ""))


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def format_entry(kind, extra_keys="", **keys):
    """`kind` is "host", "network" or "vm", and `extra_keys` has TOML lines."""
    lines = [f"{key} = {format_value(value)}\n" for key, value in keys.items()]
    return f"[[{kind}]]\n" + "".join(lines) + (extra_keys and extra_keys + "\n")


def format_inventory(hosts=(), networks=(), vms=()):
    """Each entry is a dictionary."""
    return "".join(
        format_entry(kind, **entry)
        for kind, entries in (("host", hosts), ("network", networks), ("vm", vms))
        for entry in entries
    )
