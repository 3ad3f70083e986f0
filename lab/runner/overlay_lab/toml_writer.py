"""Writes the TOML files that the product reads."""

import json
from collections.abc import Mapping
from typing import Any


def format_table(table: Mapping[str, Any], header: str = "") -> str:
    """Leaves out the keys whose value is None."""
    lines = [header] if header else []
    return "\n".join([*lines, *_format_pairs(table), "", ""])


def _format_pairs(table: Mapping[str, Any]) -> list[str]:
    return [f"{key} = {_format_value(value)}" for key, value in table.items() if value is not None]


def _format_value(value: Any) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(_format_pairs(value)) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(_format_value, value)) + "]"
    return json.dumps(value, default=str, ensure_ascii=False)
