"""The command line of overlay-lab."""

import argparse
import asyncio
import ipaddress
import json
import math
import os
import re
import select
import socket
import sys
from collections.abc import Mapping
from pathlib import Path

from . import sandbox
from .environment import Options
from .errors import LabError, ScenarioError
from .scenario import Scenario, load_scenario, parse_override
from .server import LabServer, send_request
from .session import Session

EXIT_FAILED = 1
EXIT_INVALID_INPUT = 2
SHORTCUT_KEYS = {"uplink": "fleet.uplink", "workers": "fleet.workers", "fps": "background.fps",
                 "fabric_threads": "underlay.threads"}


def _parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise argparse.ArgumentTypeError(f"expected a positive number, found {text}")
    return float(text)


def _build_scenario_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("file", type=Path, metavar="FILE", help="the scenario")
    parser.add_argument("--seed", type=int, default=1,
                        help="seed of the fleet, the traffic and random faults (default 1)")
    parser.add_argument("--uplink", choices=["udp", "vhost-user", "af-xdp"],
                        type=lambda text: text.lower().replace("_", "-"))
    parser.add_argument("--workers", type=int, metavar="N", help="forwarding threads of each host")
    parser.add_argument("--fps", type=float, help="frames per second of the background traffic")
    parser.add_argument("--fabric-threads", type=int, metavar="N")
    parser.add_argument("--scale", type=_parse_positive_number, default=1.0, metavar="FACTOR",
                        help="multiply the hosts, VMs, networks and background rate")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="replace a value of the scenario, such as fleet.controllers=3")
    return parser


def _build_execution_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(add_help=False)
    parser.add_argument("--report", type=Path, metavar="OUT.json", help="write the report")
    parser.add_argument("--output-directory", type=Path, metavar="DIRECTORY",
                        help="keep the logs and records in this new or empty directory")
    parser.add_argument("--capture", action="store_true",
                        help="write underlay.pcap into the output directory")
    parser.add_argument("--log-level", default="info", help="of hosts and controllers")
    parser.add_argument("--generators", type=int, metavar="N",
                        help="traffic processes on this machine (default: by VMs and rate)")
    parser.add_argument("--previous-release", type=Path, metavar="DIRECTORY",
                        help='the programs of the nodes with release = "previous"')
    parser.add_argument("--profile", action="store_true",
                        help="sample what the hosts wait for in each step, and print a table")
    parser.add_argument("--hugepages", action="store_true", help="for the guests' memory")
    return parser


def _build_parser(version: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        prog="overlay-lab", description="Starts a whole fleet from a scenario and judges the run.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
        epilog="Exit status: 0 every promise held, 1 failed or void, 2 invalid input.")
    parser.add_argument("--version", action="version", version=f"overlay-lab {version}")
    commands = parser.add_subparsers(dest="command", required=True, metavar="COMMAND")
    scenario, execution = _build_scenario_parser(), _build_execution_parser()
    named = argparse.ArgumentParser(add_help=False)
    named.add_argument("--name", default="default", help="distinguishes labs that are up at once")

    def add_command(name: str, text: str,
                    *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        return commands.add_parser(name, help=text, description=text, parents=parents)

    run = add_command("run", "run a scenario and judge it", scenario, execution)
    run.add_argument("--machines", metavar="ADDRESS,...",
                     help="spread the hosts over these machines; run the same command on each")
    run.add_argument("--machine-index", type=int, metavar="N",
                     help="this machine's index in --machines (default: found by its address)")
    run.add_argument("--port", type=int, default=7100,
                     help="this TCP port and the next join the machines (default 7100)")
    run.add_argument("--dedicated-control", action="store_true",
                     help="run only etcd and the controllers on the first machine")
    add_command("check", "validate a scenario without running it", scenario)
    add_command("up", "run a scenario and leave the fleet running", scenario, execution, named)
    add_command("down", "stop a fleet that is up", named)
    add_command("info", "print the hosts and VMs of a fleet that is up, as JSON", named)
    add_command("ctl", "run overlayctl against a fleet that is up", named).add_argument(
        "arguments", nargs=argparse.REMAINDER, help="a command of overlayctl and its options")
    execute = add_command("exec", "run a command as a VM or a host of a fleet that is up", named)
    execute.add_argument("target", help="a VM whose guest is a namespace, a host or a controller")
    execute.add_argument("arguments", nargs=argparse.REMAINDER, metavar="COMMAND...")
    add_command("do", "run timeline steps in a fleet that is up", named).add_argument(
        "steps", nargs="+", metavar="STEP", help="such as 'action = \"kill\", hosts = \"h1\"'")
    parser.add_argument("--completion", action="version", help="print a Bash completion script",
                        version=_format_completion(commands.choices))
    return parser


def _format_completion(commands: Mapping[str, argparse.ArgumentParser]) -> str:
    """Completes commands and their options, and otherwise file names."""
    cases = "".join(
        f"    {name}) words='{' '.join(re.findall(r'--[a-z-]+', command.format_usage()))}' ;;\n"
        for name, command in commands.items())
    return (f"_overlay_lab() {{\n  local words='{' '.join(commands)} --help --version'\n"
            f"  ((COMP_CWORD > 1)) && case ${{COMP_WORDS[1]}} in\n{cases}  esac\n"
            '  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")\n}\n'
            "complete -o default -F _overlay_lab overlay-lab")


def _load_scenario(arguments: argparse.Namespace) -> Scenario:
    overrides = dict(map(parse_override, arguments.set))
    overrides |= {key: getattr(arguments, option) for option, key in SHORTCUT_KEYS.items()
                  if getattr(arguments, option) is not None}
    if not 0 <= arguments.seed < 2**63:
        raise ScenarioError(f"--seed: expected 0 to {2**63 - 1}, found {arguments.seed}")
    return load_scenario(arguments.file, arguments.seed, overrides, arguments.scale)


def _resolve_output_path(path: Path | None, option: str) -> Path | None:
    if path is None:
        return None
    if path.resolve().is_relative_to(sandbox.PRIVATE_MOUNT):
        raise ScenarioError(f"{option}: the lab has a private {sandbox.PRIVATE_MOUNT}; choose a "
                            "path outside it")
    if not path.resolve().parent.is_dir():
        raise ScenarioError(f"{option}: the directory {path.parent} does not exist")
    return path.absolute()


def _build_options(arguments: argparse.Namespace, bin_directory: Path) -> Options:
    options = Options(
        bin_directory, arguments.seed, _resolve_output_path(arguments.report, "--report"),
        _resolve_output_path(arguments.output_directory, "--output-directory"), arguments.capture,
        arguments.hugepages, arguments.profile, arguments.log_level, arguments.generators)
    if options.report_path and options.report_path.is_dir():
        raise ScenarioError(f"--report: {options.report_path} is a directory")
    if directory := options.output_directory:
        if directory.exists() and (not directory.is_dir() or any(directory.iterdir())):
            raise ScenarioError(f"--output-directory: {directory} is not an empty directory")
    elif options.capture:
        raise ScenarioError("--capture needs --output-directory")
    if arguments.command == "run":
        _add_machine_options(arguments, options)
    return options


def _find_previous_release(arguments: argparse.Namespace, scenario: Scenario) -> Path | None:
    directory: Path | None = arguments.previous_release
    releases = {scenario.table.fleet.controller_release,
                *(host.release for host in scenario.fleet.hosts.values())}
    if directory is None:
        if "previous" in releases or scenario.validation.uses_previous_release:
            raise ScenarioError('the scenario has release = "previous"; pass --previous-release')
        return None
    if not (directory / "overlayd").is_file():
        raise ScenarioError(f"--previous-release: {directory} has no overlayd")
    return directory.absolute()


def _add_machine_options(arguments: argparse.Namespace, options: Options) -> None:
    addresses = [_resolve_address(name.strip()) for name in arguments.machines.split(",")
                 ] if arguments.machines else []
    if len(set(addresses)) < len(addresses):
        raise ScenarioError("--machines: an address is listed twice")
    if arguments.dedicated_control and len(addresses) < 2:
        raise ScenarioError("--dedicated-control needs at least two --machines")
    if not 1 <= arguments.port < 65535:
        raise ScenarioError(f"--port: expected 1 to 65534, found {arguments.port}")
    index = arguments.machine_index
    if index is None and addresses:
        local_indexes = [i for i, address in enumerate(addresses) if _is_local_address(address)]
        if len(local_indexes) != 1:
            raise ScenarioError(f"--machines: {len(local_indexes)} of the addresses are this "
                                "machine's; pass --machine-index")
        index = local_indexes[0]
    if index is not None and index not in range(len(addresses)):
        raise ScenarioError(f"--machine-index: --machines has no index {index}")
    options.machine_addresses, options.machine_index = addresses, index or 0
    options.port, options.is_control_dedicated = arguments.port, arguments.dedicated_control


def _resolve_address(name: str) -> str:
    try:
        address = socket.gethostbyname(name)
    except (OSError, UnicodeError) as error:
        raise ScenarioError(f"--machines: cannot resolve '{name}': {error}") from error
    if ipaddress.IPv4Address(address).is_unspecified:
        raise ScenarioError(f"--machines: '{name}' is not a machine's address")
    return address


def _is_local_address(address: str) -> bool:
    with socket.socket() as probe:
        try:
            probe.bind((address, 0))
        except OSError:
            return False
    return True


def _run_scenario(arguments: argparse.Namespace, bin_directory: Path) -> int:
    scenario, options = _load_scenario(arguments), _build_options(arguments, bin_directory)
    options.previous_bin_directory = _find_previous_release(arguments, scenario)
    server = LabServer(arguments.name) if arguments.command == "up" else None

    async def run_session() -> int:
        return await Session(scenario, options, server).run()

    def run_event_loop() -> int:
        if server is not None:
            server.listen()
        # The process exits right afterwards, which ends every task and child.
        return asyncio.new_event_loop().run_until_complete(run_session())

    return sandbox.run_in_sandbox(run_event_loop)


def _enter_lab(name: str, target: str, command: list[str]) -> int:
    """Replaces this process with `command` in the lab's namespaces."""
    description, pid = send_request(name, {"type": "describe"})
    if target not in description["namespaces"]:
        raise ScenarioError(f"'{target}' is not a host, a controller or a VM with "
                            "guest = \"namespace\"")
    if not command:
        raise ScenarioError("a COMMAND is required")
    os.execvpe("nsenter", [
        "nsenter", f"--target={pid}", "--mount", "--pid", f"--wd={Path.cwd()}",
        f"--net=/proc/{pid}/root{description['namespaces'][target]}", "--", *command],
        {**os.environ, **description["environment"]})


def _run_command(arguments: argparse.Namespace, bin_directory: Path) -> int:
    match arguments.command:
        case "run" | "up":
            return _run_scenario(arguments, bin_directory)
        case "check":
            fleet = _load_scenario(arguments).fleet
            print(f"valid: {len(fleet.hosts)} hosts, {len(fleet.vms)} VMs, "
                  f"{len(fleet.networks)} networks")
        case "info":
            description, pid = send_request(arguments.name, {"type": "describe"})
            print(json.dumps({"root": f"/proc/{pid}/root", **description}, indent=2))
        case "do":
            send_request(arguments.name, {"type": "steps", "steps": arguments.steps})
        case "down":
            descriptor = os.pidfd_open(send_request(arguments.name, {"type": "describe"})[1])
            send_request(arguments.name, {"type": "stop"})
            select.select([descriptor], [], [])
        case "ctl":
            return _enter_lab(arguments.name, "operator",
                              [str(bin_directory / "overlayctl"), *arguments.arguments])
        case "exec":
            return _enter_lab(arguments.name, arguments.target, arguments.arguments)
    return 0


def main(bin_directory: Path, version: str) -> int:
    try:
        return _run_command(_build_parser(version).parse_args(), bin_directory)
    except LabError as error:
        print(f"overlay-lab: {error}", file=sys.stderr)
        return EXIT_INVALID_INPUT if isinstance(error, ScenarioError) else EXIT_FAILED
