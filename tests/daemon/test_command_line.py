"""Configuration, status, metrics, key rotation and the executables themselves."""
import contextlib
import os
import signal
import socket
import subprocess
import urllib.request
from pathlib import Path

import pytest
from daemon import admin_pb2
from harness import BIN_DIRECTORY, wait_until
from scripted_fleet import TIMEOUT
from windowed_stream import FrameStream


@pytest.mark.parametrize("build, expected", [
    ("overlayd", {"Vxlan", "Geneve"}), ("overlayd-vxlan", {"Vxlan"}),
    ("overlayd-geneve", {"Geneve"})])
def test_build_links_only_its_codecs(build, expected):
    symbols = subprocess.check_output(["nm", "-C", BIN_DIRECTORY / build], text=True)
    assert {name for name in ("Vxlan", "Geneve") if f"wire::k{name}Codec" in symbols} == expected
    version = subprocess.check_output([BIN_DIRECTORY / build, "--version"], text=True)
    assert version.startswith(f"{build} ")


@pytest.mark.parametrize("words, expected", [
    ("overlayd st", "status"), ("overlayd --config a.toml status --j", "--json")])
def test_completion_follows_subcommands(words, expected):
    script = subprocess.check_output([BIN_DIRECTORY / "overlayd", "--completion"], text=True)
    script += f"""COMP_WORDS=({words}); COMP_CWORD={len(words.split()) - 1}
        _complete_overlayd; echo "${{COMPREPLY[@]}}" """
    assert subprocess.check_output(["bash", "-c", script], text=True).strip() == expected


@pytest.mark.parametrize("setting, cause", [
    ("worker = 2", "unknown key 'worker'"),
    ("workers = 9", "'workers' must be an integer from 1 to 8, not 9"),
    ("worker_cpus = [0, 1]", "one CPU below 1024 for each of the 1 workers"),
    ("metrics_address = '9470'", "'metrics_address' must be HOST:PORT"),
    ("uplink = {type = 'udp', interface = 'eth0'}", "unknown key 'interface'"),
    ("name = 'again'", "redefine")])
def test_invalid_setting_names_file_line_and_cause(fleet, setting, cause):
    host = fleet.add_host(setting)
    result = host.run_subcommand()
    assert result.returncode == 2
    assert f"{host.config_path}:6: " in result.stderr and cause in result.stderr


def test_unusable_tls_key_is_named(fleet):
    host = fleet.add_host()
    key_path = fleet.directory / "key.pem"
    subprocess.run(["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", key_path],
                   check=True)
    result = host.run_subcommand()
    assert result.returncode == 2 and "key.pem: key values mismatch" in result.stderr
    key_path.unlink()
    assert "key.pem: No such file" in host.run_subcommand("check").stderr


def test_files_saved_on_windows_are_accepted(fleet):
    host = fleet.add_host()
    for path in host.config_path, fleet.directory / "control.key":
        path.write_bytes(b"\xef\xbb\xbf# note\r\n\r\n" + path.read_bytes().replace(b"\n", b"\r\n"))
    assert host.run_subcommand("check").returncode == 0


def test_second_process_is_refused_and_first_keeps_its_sockets(fleet):
    host = fleet.add_host()
    host.start_daemon()
    for arguments in [], ["gate", "--runtime-directory", host.runtime_directory]:
        result = host.run_subcommand(*arguments)
        assert result.returncode == 1 and "another overlayd holds" in result.stderr
    assert host.get_status()["pid"] == host.process.handle.pid


@pytest.mark.parametrize("has_handed_over", [False, True])
def test_start_waits_for_the_lock_of_an_exiting_process(fleet, has_handed_over):
    first, second = fleet.start_pair()
    if has_handed_over:
        first.hand_over()
    # Like a killed process that is still closing its files, a paused one only holds the lock.
    first.process.pause()
    successor = first.launch_process()
    try:
        wait_until(lambda: "/lock" in successor.read_log())
    finally:
        first.process.kill()
    assert "another overlayd holds" not in successor.read_log()
    first.process = successor.wait_until_ready()
    fleet.wait_until_confirmed()
    with FrameStream(first.open_guest(), second.open_guest()):
        pass


def test_only_the_workers_run_at_a_higher_priority(fleet):
    host = fleet.add_host("workers = 2")
    host.start_daemon()
    host.hand_over()
    own_nice = os.getpriority(os.PRIO_PROCESS, 0)
    for thread in Path(f"/proc/{host.process.handle.pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            is_worker = (thread / "comm").read_text().startswith("worker-")
            assert os.getpriority(os.PRIO_PROCESS, int(thread.name)) == (
                max(own_nice - 10, -20) if is_worker else own_nice)


def test_status_and_metrics_show_forwarded_frames(fleet):
    first, second = fleet.add_host("metrics_address = '127.0.0.1:7481'"), fleet.add_host()
    first.start_daemon()
    second.start_daemon()
    with FrameStream(first.open_guest(), second.open_guest()) as stream:
        pass
    assert first.get_status()["counters"]["sent_vxlan"] == stream.sent_count
    assert "vm=vm-1 vni=7 mac=02:00:00:00:00:01 type=tap" in first.run_subcommand("status").stdout
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    metrics = opener.open("http://127.0.0.1:7481/metrics", timeout=TIMEOUT).read().decode()
    assert f"\noverlayd_sent_vxlan_total {stream.sent_count}\n" in metrics
    assert '\noverlayd_stage{stage="legacy"} 1\n' in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


def test_key_rotation_loses_nothing_and_invalid_file_changes_nothing(fleet):
    first, second = fleet.start_pair()
    key_path = fleet.directory / "control.key"
    old_key, new_key = key_path.read_text().strip(), os.urandom(32).hex()
    with FrameStream(first.open_guest(), second.open_guest()) as stream:
        key_path.write_text(f"{old_key}\nshort\n")
        result = first.run_subcommand("reload-keys")
        assert result.returncode == 1 and "control.key:2: " in result.stderr
        for keys in [old_key, new_key], [new_key, old_key], [new_key]:
            key_path.write_text("\n".join(keys))
            for host in first, second:
                assert host.run_subcommand("reload-keys").returncode == 0
                stream.wait_for_progress()

    # A fresh process knows only the new key, so its lease shows that the other host has it too.
    first.process.kill()
    first.start_daemon()
    with FrameStream(first.open_guest(), second.open_guest()):
        pass


def test_sighup_reloads_keys(fleet):
    first, second = fleet.start_pair()
    (fleet.directory / "control.key").write_text(os.urandom(32).hex())
    first.process.handle.send_signal(signal.SIGHUP)
    wait_until(lambda: "loaded 1 control keys" in first.process.read_log())
    first.open_guest().send_frame(second.open_guest().mac, 0)
    wait_until(lambda: second.get_status()["counters"]["drop_control_invalid"] > 0)


def test_flush_answers_only_after_held_frame_has_left(fleet):
    first, second = fleet.start_pair()
    source, destination = first.open_guest(), second.open_guest()
    second.process.pause()
    source.send_frame(destination.mac, 5)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as connection:
        connection.connect(str(first.runtime_directory / "admin.sock"))
        connection.send(b"\x02" + admin_pb2.Request(version=1, flush={}).SerializeToString())
        connection.settimeout(0.2)
        try:
            with pytest.raises(TimeoutError):
                connection.recv(4096)
        finally:
            second.process.handle.send_signal(signal.SIGCONT)
        connection.settimeout(TIMEOUT)
        assert connection.recv(4096) == b"\x02"
    assert destination.receive_number(TIMEOUT) == 5


@pytest.mark.parametrize("settings, device_mtu, expected_mtu", [
    ("", 9000, 9000), ("", 1500, 1500), ("", 65000, 9216), ("underlay_mtu = 1600", 9000, 1600),
    ("", 1000, None)])
def test_underlay_mtu_comes_from_the_device_unless_set(fleet, settings, device_mtu, expected_mtu):
    subprocess.run(["ip", "-batch", "-"], text=True, check=True, input=f"""
        link add uplink mtu {device_mtu} type veth peer name switch
        address add 192.0.2.1/24 dev uplink
        link set uplink up""")
    try:
        host = fleet.add_host(settings)
        host.config_path.write_text(host.config_path.read_text().replace("127.0.1.1", "192.0.2.1"))
        if expected_mtu is None:
            result = host.run_subcommand()
            assert result.returncode == 1 and "the MTU of uplink is 1000" in result.stderr
        else:
            host.start_daemon()
            assert fleet.controller.sessions[host.name].hello.underlay_mtu == expected_mtu
    finally:
        subprocess.run(["ip", "link", "delete", "uplink"], check=True)
