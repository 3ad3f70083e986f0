"""Scenario files, host sets and fleet generation."""

import collections
import random
from pathlib import Path

import pytest

from overlay_lab.actions.step import ACTIONS
from overlay_lab.errors import ScenarioError
from overlay_lab.scenario import load_scenario

ROOT = Path(__file__).resolve().parents[2]
SCENARIOS = sorted((ROOT / "scenarios").glob("*.toml"))
FLEET = "[fleet]\nhosts = 10\nvms = 30\nnetworks = 8\n"
NETWORK = '[[networks]]\nname = "a"\nvni = 5\n'


def load_text(directory, text, seed=1, **options):
    path = directory / "scenario.toml"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    return load_scenario(path, seed, **options)


def format_vm(name, extra=""):
    return f'[[vms]]\nname = "{name}"\nnetwork = "a"\nhost = "h0"\n{extra}\n'


@pytest.mark.parametrize("path", SCENARIOS, ids=lambda path: path.name)
def test_shipped_scenario_is_valid_and_described(path):
    assert load_scenario(path, 1).table.description


def test_every_action_is_documented():
    text = (ROOT / "docs" / "scenarios.md").read_text()
    assert [name for name in ACTIONS if f"`{name}`" not in text] == []


@pytest.mark.parametrize(("text", "line", "cause"), [
    ("rack_sise = 2\n", 5, "unknown key; did you mean 'rack_size'"),
    ("hosts = 3\n", 5, "invalid TOML"),
    ('workers = "2"\n', 5, "expected an integer, found '2'"),
    ("workers = true\n", 5, "expected an integer"),
    ("workers = 9\n", 5, "expected 1 to 8, found 9"),
    ("[background]\nfps = nan\n", 6, "found nan"),
    ("\n[background]\nburst = 2\n", 6, "the key 'fps' is required"),
    ('[[timeline]]\naction = "wait"\n[[timeline]]\naction = "kil"\n', 8, "did you mean 'kill'"),
    ('[[timeline]]\naction = "kill"\nhosts = "h3-h10"\n', 7, "within h0-h9"),
    ('[[timeline]]\naction = "fill_disk"\nhosts = "etcd0"\n', 7, "'etcd0' is not a host"),
    ('[[timeline]]\naction = "end"\nfault = "cut"\n', 7, "no earlier fault is named 'cut'"),
    ('[[timeline]]\naction = "wait"\non = { event = "marker", to = "x" }\n', 7, "unknown term"),
    ('[[timeline]]\naction = "delay"\nextra_ms = 1\npaths = [1]\n', 8, "indexes from 0 to 0"),
    ('[[timeline]]\naction = "black_hole"\npaths = [0]\n', 7, "some but not all paths"),
    ('[[timeline]]\naction = "evacuate"\nhosts = "h1"\nto = "all"\n', 8, "h1 is also in hosts"),
    ('[[timeline]]\naction = "reboot"\nhosts = "h1"\n', 7, "h1 has no bridges"),
    ('[[timeline]]\naction = "churn"\nname = "a"\nbackground = false\n', 8, "must be true"),
    ('[[timeline]]\naction = "adopt"\nhosts = "h1"\n', 7, "does not start as an unmanaged host"),
    ('[[timeline]]\naction = "sequence"\nsteps = [\n  { action = "wait" },\n'
     '  { action = "add_vm", vm = "x" },\n]\n', 9, "'x' is not defined"),
    (NETWORK + NETWORK.replace('"a"', '"b"'), 10, "5 is a duplicate"),
    (NETWORK + format_vm("x") + format_vm("x"), 14, "'x' is a duplicate"),
    (NETWORK + format_vm("x", 'mac = "01:00:00:00:00:01"'), 12, "not a unicast MAC"),
    (NETWORK + format_vm("x") + format_vm("y", 'ip = "10.0.0.1"'), 17, "'x' has 10.0.0.1"),
    (NETWORK + format_vm("x", f"tags = {list(range(16))}"), 12, "at most 15"),
    (NETWORK + format_vm("../x"), 9, "lower-case letters"),
])
def test_error_names_file_line_and_cause(tmp_path, text, line, cause):
    with pytest.raises(ScenarioError) as error:
        load_text(tmp_path, FLEET + text)
    assert str(error.value).startswith(f"{tmp_path}/scenario.toml:{line}: ")
    assert cause in str(error.value)


def test_file_with_crlf_and_bom_gives_the_same_scenario(tmp_path):
    text = (ROOT / "scenarios" / "demo.toml").read_text()
    saved_text = b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode()
    assert load_text(tmp_path, saved_text).digest == load_text(tmp_path, text).digest


def test_oversize_file_is_refused(tmp_path):
    with pytest.raises(ScenarioError, match="larger than"):
        load_text(tmp_path, FLEET + "#" * 300_000)


@pytest.mark.parametrize("spelling", ["02-00-5E-10-00-01", "0200.5e10.0001", "02005e100001"])
def test_mac_spellings_are_normalized(tmp_path, spelling):
    scenario = load_text(tmp_path, FLEET + NETWORK + format_vm("x", f'mac = "{spelling}"'))
    assert scenario.fleet.vms["x"].mac == "02:00:5e:10:00:01"


@pytest.mark.parametrize(("text", "indexes"), [
    ("h3", [3]), ("H1-h3, h7", [1, 2, 3, 7]), ("rack2", [8, 9]), ("rack0,!h1", [0, 2, 3]),
    ("!h0-h7", [8, 9]), ("15%", [0, 1]), ("15%-50%", [2, 3, 4]),
])
def test_host_set_selects_hosts(tmp_path, text, indexes):
    selector = load_text(tmp_path, FLEET).fleet.parse_selector(text, ())
    assert selector.resolve_names(random.Random(1)) == [f"h{index}" for index in indexes]


def test_random_host_set_draws_from_its_terms(tmp_path):
    selector = load_text(tmp_path, FLEET).fleet.parse_selector("rack1,random:2", ())
    draws = [selector.resolve_names(random.Random(seed)) for seed in range(20)]
    assert {len(set(draw)) for draw in draws} == {2}
    assert {name for draw in draws for name in draw} == {"h4", "h5", "h6", "h7"}


def test_generated_fleet_has_the_stated_shape(tmp_path):
    fleet = load_text(tmp_path, "[fleet]\nhosts = 400\nvms = 14000\nnetworks = 9000\n").fleet
    vms = fleet.vms.values()
    sizes = collections.Counter(vm.network for vm in vms)
    assert (len(vms), len(sizes)) == (14000, 9000)
    assert sum(size <= 2 for size in sizes.values()) > 0.9 * 9000
    assert {vm.host for vm in vms if vm.network == "n0"} == set(fleet.hosts)
    assert set(collections.Counter(vm.host for vm in vms).values()) == {35}
    assert sum(vm.ip == "10.0.0.1" for vm in vms) == 9000
    assert {len(vm.tags) for vm in vms} == set(range(16))


def test_seed_determines_the_fleet(tmp_path):
    first, second, other = (load_text(tmp_path, FLEET, seed).fleet.vms for seed in (1, 1, 2))
    assert first == second != other


def test_command_line_scales_and_overrides(tmp_path):
    table = load_text(tmp_path, FLEET + "[background]\nfps = 100\n", scale=2,
                      overrides={"fleet.workers": 4}).table
    assert (table.fleet.hosts, table.fleet.vms, table.background.fps) == (20, 60, 200)
    assert table.fleet.workers == 4
    with pytest.raises(ScenarioError, match="command line: fleet.workers: expected 1 to 8"):
        load_text(tmp_path, FLEET, overrides={"fleet.workers": 0})
