"""Reads a TOML file into dataclasses, strictly, with errors that name file, line and cause.

A field's annotation is its schema: bool, int, float, str, Literal, list, dict, Optional, another
dataclass, or Annotated with a Range. A field named `from_` reads the key `from`.
"""

import contextlib
import dataclasses
import difflib
import math
import re
import tomllib
import types
import typing
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

from .errors import ScenarioError

MAX_FILE_BYTES = 256 * 1024
TYPE_NAMES = {bool: "true or false", int: "an integer", float: "a number", str: "a string",
              list: "an array", dict: "a table"}

KeyPath = tuple[str | int, ...]
T = TypeVar("T")


@dataclasses.dataclass(frozen=True)
class Range:
    """Inclusive bounds of a number."""

    minimum: float
    maximum: float = math.inf


@dataclasses.dataclass(frozen=True, eq=False)
class Variants:
    """Selects a table's dataclass by the value of its key `tag`."""

    tag: str
    classes: Mapping[str, type]


class InvalidValue(Exception):
    """The value at `path` is invalid."""

    def __init__(self, path: KeyPath, cause: str) -> None:
        super().__init__(cause)
        self.path = path

    def prefix_path(self, *prefix: str | int) -> "InvalidValue":
        return InvalidValue((*prefix, *self.path), str(self))


class Document:
    """A parsed TOML file that can locate its keys."""

    def __init__(self, path: Path) -> None:
        self.path = path
        try:
            with path.open("rb") as file:
                content = file.read(MAX_FILE_BYTES + 1)
            if len(content) > MAX_FILE_BYTES:
                raise ScenarioError(f"{path}: the file is larger than {MAX_FILE_BYTES} bytes")
            self.text = content.decode("utf-8-sig")
            self.table = tomllib.loads(self.text)
        except OSError as error:
            raise ScenarioError(f"{path}: {error.strerror}") from error
        except UnicodeDecodeError as error:
            line = error.object.count(b"\n", 0, error.start) + 1
            raise ScenarioError(f"{path}:{line}: the file is not UTF-8") from error
        except tomllib.TOMLDecodeError as error:
            match = re.search(r"at line (\d+)", str(error))
            line = int(match[1]) if match else len(self.text.splitlines())
            raise ScenarioError(f"{path}:{line}: invalid TOML: {error}") from error

    def locate_error(self, error: InvalidValue) -> ScenarioError:
        key = ".".join(part for part in error.path if isinstance(part, str))
        location = f"{self.path}:{self._find_line(error.path)}"
        return ScenarioError(f"{location}: {key}: {error}" if key else f"{location}: {error}")

    def _find_line(self, path: KeyPath) -> int:
        """Returns the line that defines `path`.

        tomllib keeps no positions, so this bisects for the shortest prefix that holds the key.
        """
        lines = self.text.split("\n")
        low, high = 1, len(lines)
        while low < high:
            middle = (low + high) // 2
            if _contains_path(_parse_through_line(lines, middle), path):
                high = middle
            else:
                low = middle + 1
        return low


def _parse_through_line(lines: list[str], line_count: int) -> dict[str, Any]:
    """Parses `line_count` lines, closing an array that they leave open or else reading on."""
    while True:
        for suffix in ("\n", "\n]"):
            with contextlib.suppress(tomllib.TOMLDecodeError):
                return tomllib.loads("\n".join(lines[:line_count]) + suffix)
        line_count += 1


def _contains_path(value: Any, path: KeyPath) -> bool:
    try:
        for part in path:
            value = value[part]
    except LookupError:
        return False
    return True


def describe_choices(value: object, choices: Iterable[str]) -> str:
    """Returns the hint that follows a rejected name."""
    names = list(choices)
    closest = difflib.get_close_matches(str(value).lower(), names, 1)
    return f"did you mean '{closest[0]}'?" if closest else f"expected one of {', '.join(names)}"


def convert_table(cls: type[T], table: Any, path: KeyPath = ()) -> T:
    """Builds the dataclass `cls`. Its __post_init__ may raise InvalidValue with a relative path."""
    _require_type(table, dict, path)
    hints = typing.get_type_hints(cls, include_extras=True)
    fields = {field.name.rstrip("_"): field for field in dataclasses.fields(cls)}
    arguments = {}
    for key, value in table.items():
        if key not in fields:
            raise InvalidValue((*path, key), f"unknown key; {describe_choices(key, fields)}")
        name = fields[key].name
        arguments[name] = convert_value(hints[name], value, (*path, key))
    for key, field in fields.items():
        is_required = (field.default is dataclasses.MISSING
                       and field.default_factory is dataclasses.MISSING)
        if is_required and key not in table:
            raise InvalidValue(path, f"the key '{key}' is required")
    try:
        return cls(**arguments)
    except InvalidValue as error:
        raise error.prefix_path(*path) from error


def convert_value(hint: Any, value: Any, path: KeyPath) -> Any:
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin is Annotated:
        base, constraint = arguments
        if isinstance(constraint, Variants):
            return _convert_variant(constraint, value, path)
        return _check_range(constraint, convert_value(base, value, path), path)
    if origin in (typing.Union, types.UnionType):
        return convert_value(arguments[0], value, path)
    if origin is Literal:
        return _convert_choice(arguments, value, path)
    if origin is list:
        _require_type(value, list, path)
        return [convert_value(arguments[0], item, (*path, i)) for i, item in enumerate(value)]
    if dataclasses.is_dataclass(hint):
        return convert_table(hint, value, path)
    if hint is float and type(value) is int:
        return float(value)
    _require_type(value, hint, path)
    return value


def _convert_choice(choices: Iterable[str], value: Any, path: KeyPath) -> str:
    _require_type(value, str, path)
    choice = str(value).lower()
    if choice not in choices:
        raise InvalidValue(path, f"unknown value '{value}'; {describe_choices(value, choices)}")
    return choice


def _convert_variant(variants: Variants, table: Any, path: KeyPath) -> Any:
    _require_type(table, dict, path)
    if variants.tag not in table:
        raise InvalidValue(path, f"the key '{variants.tag}' is required")
    name = _convert_choice(variants.classes, table[variants.tag], (*path, variants.tag))
    return convert_table(variants.classes[name], {**table, variants.tag: name}, path)


def _check_range(bounds: Range, value: Any, path: KeyPath) -> Any:
    if not (math.isfinite(value) and bounds.minimum <= value <= bounds.maximum):
        expected = (f"at least {bounds.minimum}" if bounds.maximum == math.inf
                    else f"{bounds.minimum} to {bounds.maximum}")
        raise InvalidValue(path, f"expected {expected}, found {value}")
    return value


def _require_type(value: Any, expected: type, path: KeyPath) -> None:
    if type(value) is not expected:
        raise InvalidValue(path, f"expected {TYPE_NAMES[expected]}, found {value!r}")
