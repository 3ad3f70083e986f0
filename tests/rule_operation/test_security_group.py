"""An operator replaces a security group: web may reach db on a few ports, and nothing else."""

import json
import re
import select
import signal
import socket
import sys
import threading
import urllib.request


from harness import LinuxGuest, TcpStream, poll_until, wait_until
from scripted_cloud import (create_reporting_hosts, get_error, remove_domain, wait_for_refusal,
                            wait_for_vm, write_domain)
from test_moves import migrate_domain

IPERF_PORT, HTTP_PORT, STREAM_PORT, IDLE_PORT, DENIED_PORT = 5201, 6000, 6001, 6002, 8080
METRICS_ADDRESS = "127.0.0.1:9100"
RULE = ["allow", "--from=web", "--to=db", "--protocol=tcp", f"--ports={IPERF_PORT},6000-6010"]


def start_http_server(guest, port):
    guest.start_process("http", sys.executable, "-m", "http.server", "--bind=::", port,
                        "--directory", guest.host.directory)
    wait_until(lambda: fetch_page(guest, guest, port), f"{guest.name} serves port {port}")


def fetch_page(client, server, port, timeout_s=20):
    result = client.run_command("curl", "-fs", "-o/dev/null", "--max-time", timeout_s,
                                f"http://{server.ipv4}:{port}/", check=False)
    return result.returncode == 0


def can_connect(address, port, timeout_s):
    try:
        socket.create_connection((address, port), timeout_s).close()
    except OSError:
        return False
    return True


class IdleConnection:
    """Its client only acknowledges, so a host can learn it only while it opens."""

    def __init__(self, client, server, address=None, port=IDLE_PORT):
        address = address or server.ipv4
        with server.enter_namespace():
            listener = socket.create_server(
                (address, port), family=socket.AF_INET6 if ":" in address else socket.AF_INET)
        with listener, client.enter_namespace():
            self._client = socket.create_connection((address, port), 20)
            self._server = listener.accept()[0]

    def push_message(self, timeout_s=20):
        """Returns whether the client receives what the server sends."""
        self._server.sendall(b"x")
        self._client.settimeout(timeout_s)
        try:
            message = self._client.recv(1)
        except TimeoutError:
            return False
        # A delayed acknowledgement could reveal the connection after the next step.
        self._client.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 1)
        return message == b"x"


class Download:
    """iperf3, whose server sends for as long as the test runs."""

    def __init__(self, client, server):
        self._client = client
        server.start_process("iperf3", "iperf3", "--server", "--one-off")
        wait_until(lambda: server.run_shell(f"ss -Hltn sport {IPERF_PORT}"), "iperf3 listens")
        self._process = client.start_process(
            "iperf3", "iperf3", "--client", server.ipv4, "--reverse", "--time=0", "--bitrate=8M",
            "--length=8K")
        assert self.has_progress()

    def _count_bytes(self):
        sockets = self._client.run_shell(f"ss -Htni dport {IPERF_PORT}")
        return sum(map(int, re.findall(r"bytes_received:(\d+)", sockets)))

    def has_progress(self):
        expected_count = self._count_bytes() + 50_000
        return (poll_until(lambda: self._count_bytes() > expected_count, 20)
                and self._process.poll() is None)


class ConnectionAttempts:
    """Keeps trying to connect to each (address, port) of `targets`."""

    def __init__(self, client, targets):
        self.attempt_count = 0
        self.opened_targets = []
        self._is_running = True
        self._thread = threading.Thread(target=self._run, args=(client, targets), daemon=True)
        self._thread.start()

    def _run(self, client, targets):
        with client.enter_namespace():
            while self._is_running:
                self.opened_targets += [target for target in targets if can_connect(*target, 0.02)]
                self.attempt_count += 1

    def wait_for_attempt(self):
        count = self.attempt_count
        wait_until(lambda: self.attempt_count > count + 1, "another connection is attempted")

    def stop_attempts(self):
        self._is_running = False
        self._thread.join()


def count_syn_segments(guest, port):
    """Returns a function that counts the SYN segments for `port` that other guests have sent."""
    table = f"port{port}"
    guest.run_command("nft", "-f-", input_text=f"""table inet {table} {{ chain input {{
        type filter hook input priority 0; iifname eth0 tcp dport {port} tcp flags syn counter
    }}; }}""")
    return lambda: int(
        re.search(r"packets (\d+)", guest.run_shell(f"nft list table inet {table}"))[1])


def add_rules(fleet, *settings):
    fleet.run_overlayctl("rule", "add", "vni-100", *RULE, "--name=database")
    return fleet.run_overlayctl("network", "set", "vni-100", "--stateful=true", "--default=deny",
                                *settings, "--wait").stdout


def create_tagged_guests(fleet, web_host, db_host):
    web, db = LinuxGuest(web_host, name="web"), LinuxGuest(db_host, name="db")
    fleet.apply_inventory()
    for guest, value in ((web, 10), (db, 20)):
        fleet.run_overlayctl("tag", "add", guest.name, value)
        fleet.run_overlayctl("vm", "set-tags", guest.name, guest.name)
    return web, db


def move_guest(guest, host):
    fleet = host.fleet
    guest.migrate_guest(
        host, lambda: fleet.run_overlayctl("vm", "move", guest.name, host.name, "--wait"))
    fleet.run_overlayctl("wait", "--moves")


def test_allowed_connections_survive_a_cutover_and_denied_ones_never_open(fleet):
    h1, h2, h3 = hosts = fleet.create_hosts(3)
    h3.create_network(100)
    web, db = create_tagged_guests(fleet, h1, h2)
    assert "do not protect the VMs on 2 hosts (h1, h2)" in add_rules(fleet)
    for guest, port in ((db, HTTP_PORT), (db, DENIED_PORT), (web, HTTP_PORT)):
        start_http_server(guest, port)
    stream = TcpStream(web, db, port=STREAM_PORT, address=db.ipv6)
    assert fetch_page(web, db, DENIED_PORT) and fetch_page(db, web, HTTP_PORT)

    fleet.adopt_hosts()
    assert fleet.get_status()["rule_warnings"] == []
    download = Download(web, db)
    idle_connections = [IdleConnection(web, db), IdleConnection(web, db, db.ipv6)]
    syn_counts = [count_syn_segments(db, DENIED_PORT), count_syn_segments(web, HTTP_PORT)]
    attempts = [ConnectionAttempts(web, [(db.ipv4, DENIED_PORT), (db.ipv6, DENIED_PORT)]),
                ConnectionAttempts(db, [(web.ipv4, HTTP_PORT), (web.ipv6, HTTP_PORT)])]

    def set_stage(stage):
        fleet.run_overlayctl("--timeout", 100, "stage", stage, "--all", "--wait")

    def restart_daemon(host):
        host.stop_daemon(signal.SIGKILL)
        for each in attempts:
            each.wait_for_attempt()
        host.start_daemon()

    steps = {
        "switch": lambda: set_stage("switched"),
        "rollback": lambda: fleet.run_overlayctl("rollback", "legacy", "--wait"),
        "client's move in VXLAN": lambda: move_guest(web, h3),
        "second switch": lambda: set_stage("switched"),
        "handover": lambda: [host.hand_over() for host in hosts],
        "crash of the client's host": lambda: restart_daemon(h3),
        "crash of the server's host": lambda: restart_daemon(h2),
        "client's move to the server": lambda: move_guest(web, h2),
        "server's move": lambda: move_guest(db, h1),
        "contraction": lambda: set_stage("contracted"),
        "finalize": fleet.finalize_rollout,
    }
    for name, run_step in steps.items():
        run_step()
        assert all(connection.push_message() for connection in idle_connections), name
        stream.wait_for_progress()
        assert fetch_page(web, db, HTTP_PORT), name
        for each in attempts:
            each.wait_for_attempt()
        assert [count() for count in syn_counts] == [0, 0], name
        assert download.has_progress(), name

    for each in attempts:
        each.stop_attempts()
        assert each.opened_targets == []
    assert stream.finish_stream().is_clean


def test_download_survives_take_over(fleet):
    web, db = create_tagged_guests(fleet, *fleet.create_hosts(2))
    add_rules(fleet)
    download, connection = Download(web, db), IdleConnection(web, db)
    fleet.adopt_hosts()
    assert connection.push_message(5) and download.has_progress()


def test_audit_shows_what_enforcement_then_drops(fleet):
    hosts = fleet.create_hosts(2)
    web, db = create_tagged_guests(fleet, *hosts)
    for host in hosts:
        host.write_config(f'metrics_address = "{METRICS_ADDRESS}"')
    fleet.adopt_hosts()
    start_http_server(db, DENIED_PORT)
    add_rules(fleet, "--audit=true")
    connection = IdleConnection(web, db)

    def read_json(command):
        return json.loads(fleet.run_overlayctl("--json", "rule", command, "vni-100").stdout)

    def has_drop(is_audited):
        fetch_page(web, db, DENIED_PORT, 0.2)
        return any((frame["host"], frame["source_vm"], frame["destination_vm"], frame["cause"],
                    frame["is_audited"]) == ("h2", "web", "db", "default deny", is_audited)
                   and frame["flow"].startswith(f"tcp {web.ipv4}:")
                   and frame["flow"].endswith(f" > {db.ipv4}:{DENIED_PORT}")
                   for frame in read_json("drops")["frames"])

    assert fetch_page(web, db, DENIED_PORT)
    wait_until(lambda: has_drop(True), "the audit names the flow")
    fleet.run_overlayctl("network", "set", "vni-100", "--audit=false", "--wait")
    assert connection.push_message() and not fetch_page(web, db, DENIED_PORT, 0.5)
    wait_until(lambda: has_drop(False), "the drop is listed")
    log = hosts[1].get_log_path("overlayd").read_text()
    for verb in ("would drop", "dropped"):
        assert f"network vni-100: {verb} tcp {web.ipv4}:" in log
    assert f" > {db.ipv4}:{DENIED_PORT} from VM web to VM db by default" in log

    def count_frames():
        rules = read_json("list")
        assert rules["silent_hosts"] == []
        return {rule["rule"]["name"]: rule["frame_count"] for rule in rules["rules"]}

    database_count = count_frames()["database"]
    assert database_count >= 4
    fleet.run_overlayctl("rule", "add", "vni-100", "deny", "--protocol=udp", "--ports=53",
                         "--name=dns", "--position=1", "--wait")
    with web.enter_namespace(), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for _ in range(7):
            sender.sendto(b"query", (db.ipv4, 53))
    wait_until(lambda: count_frames()["dns"] == 7, "the rule has counted each datagram")
    assert count_frames()["database"] >= database_count
    [dns_rule] = (rule for rule in hosts[1].get_status()["rules"] if rule["name"] == "dns")
    assert dns_rule["frames"] == 7
    with hosts[1].enter_namespace():
        metrics = urllib.request.urlopen(f"http://{METRICS_ADDRESS}/metrics").read().decode()
    assert (f'overlayd_rule_frames_total{{network="vni-100",id="{dns_rule["id"]}",name="dns",'
            'rule="deny any > any udp 53"} 7') in metrics
    assert 'overlayd_vm_refused_connections_total{vm="db",vni="100"} 0' in metrics
    assert "denied by rule 1" in fleet.run_overlayctl(
        "trace", "web", "db", "--protocol=udp", "--port=53").stdout

    fleet.run_overlayctl("rule", "remove", "vni-100", "database", "--wait")
    assert not connection.push_message(0.5)


def test_connections_follow_migrations_that_hosts_report(fleet):
    h1, h2, h3, h4 = create_reporting_hosts(fleet, 4, adopted_count=3)
    # The server on the unmanaged host sends without a grant.
    web, *servers = (LinuxGuest(host) for host in (h1, h3, h4))
    for guest in (web, *servers):
        wait_for_vm(fleet, guest.mac)
    fleet.run_overlayctl("tag", "add", "db", 20)
    fleet.run_overlayctl("network", "set", "vni-100", "--default-tags=db", "--libvirt-tags=true")
    write_domain(h1, web, tags="web")
    wait_until(lambda: "'web' needs 'overlayctl tag add'" in get_error(h1), "status has the cause")
    fleet.run_overlayctl("tag", "add", "web", 10)
    wait_for_vm(fleet, web.mac, tags=["web"])
    for server in servers:
        wait_for_vm(fleet, server.mac, tags=["db"])
    add_rules(fleet)
    connections = [IdleConnection(web, server) for server in servers]

    migrate_domain(web, h2, "web", "web")
    assert all(connection.push_message() for connection in connections)
    fleet.run_overlayctl("wait", "--moves")

    # Nothing announces this migration, so the VM is removed and added. h2 leaves the network.
    web.migrate_guest(h1, on_resumed=lambda: write_domain(h1, web, tags="web"))
    wait_for_vm(fleet, web.mac, host="h1", tags=["web"])
    assert all(connection.push_message() for connection in connections)


def bind_socket(guest, port):
    with guest.enter_namespace():
        handle = socket.socket(type=socket.SOCK_DGRAM)
    handle.bind(("", port))
    return handle


def is_readable(handle, timeout_s):
    return select.select([handle], [], [], timeout_s)[0] != []


def wait_for_datagram(sender, receiver, address):
    def is_delivered():
        sender.sendto(b"x", (address, receiver.getsockname()[1]))
        return is_readable(receiver, 0.1)

    while is_readable(receiver, 0):
        receiver.recv(1)
    wait_until(is_delivered, f"a datagram reaches {address}")


def test_new_vm_with_the_addresses_of_a_deleted_one_inherits_no_flow(fleet):
    h1, h2, h3 = create_reporting_hosts(fleet, 3, adopted_count=3)
    db = LinuxGuest(h3)
    wait_for_vm(fleet, db.mac)
    fleet.run_overlayctl("network", "set", "vni-100", "--libvirt-tags=true", "--stateful=true",
                         "--default=deny")
    for source_tag, destination_tag, port in ((10, 20, 53), (20, 10, 7)):
        fleet.run_overlayctl("rule", "add", "vni-100", "allow", f"--from={source_tag}",
                             f"--to={destination_tag}", "--protocol=udp", f"--ports={port}")
    write_domain(h3, db, tags="20")
    wait_for_vm(fleet, db.mac, tags=[20])

    web = LinuxGuest(h1)
    wait_for_vm(fleet, web.mac)
    write_domain(h1, web, tags="10")
    wait_for_vm(fleet, web.mac, tags=[10])
    fleet.run_overlayctl("wait")
    server, client = bind_socket(db, 53), bind_socket(web, 40000)
    wait_for_datagram(client, server, db.ipv4)
    wait_for_datagram(server, client, web.ipv4)
    write_domain(h2, web, tags="10")
    web.migrate_guest(h2, on_resumed=lambda: wait_for_refusal(h2, "still runs"))
    remove_domain(h1, web)
    wait_for_datagram(server, client, web.ipv4)

    def count_additions():
        return fleet.run_overlayctl("audit").stdout.count("added 1 VM")

    def check_successor(guest, addition_count):
        write_domain(h1, guest, tags="10")
        wait_until(lambda: count_additions() > addition_count, "the new guest has been added")
        wait_for_vm(fleet, guest.mac, tags=[10])
        fleet.run_overlayctl("wait")
        with bind_socket(guest, 40000) as client, bind_socket(guest, 7) as service:
            wait_for_datagram(server, service, web.ipv4)
            for _ in range(10):
                server.sendto(b"x", (web.ipv4, 40000))
                assert not is_readable(client, 0.1)
            wait_for_datagram(client, server, db.ipv4)
            wait_for_datagram(server, client, web.ipv4)

    client.close()
    addition_count = count_additions()
    remove_domain(h2, web)
    web.delete_guest()
    successor = LinuxGuest(h1, mac=web.mac, has_addresses=False)
    successor.run_shell(f"ip address add {web.ipv4}/24 dev eth0")
    check_successor(successor, addition_count)

    # Another UUID is all that the agent sees of a replacement between two of its reports.
    successor.index = next(fleet.guest_indexes)
    check_successor(successor, count_additions())


def test_successor_inherits_no_flow_if_the_agent_misses_the_deletion(fleet):
    h1, h2 = create_reporting_hosts(fleet, 2, adopted_count=2)
    web, db = LinuxGuest(h1), LinuxGuest(h2)
    wait_for_vm(fleet, web.mac)
    fleet.run_overlayctl("vm", "set-tags", wait_for_vm(fleet, db.mac)["name"], 20)
    fleet.run_overlayctl("network", "set", "vni-100", "--stateful=true", "--default=deny",
                         "--rule=allow:any:20:udp:53", "--rule=allow:20:any:udp:7", "--wait")
    server = bind_socket(db, 53)
    with bind_socket(web, 40000) as client:
        wait_for_datagram(client, server, db.ipv4)
        wait_for_datagram(server, client, web.ipv4)

    h1.agent.send_signal(signal.SIGSTOP)
    web.delete_guest()
    successor = LinuxGuest(h1, mac=web.mac, port=web.port, has_addresses=False)
    successor.run_shell(f"ip address add {web.ipv4}/24 dev eth0")
    with bind_socket(successor, 40000) as client, bind_socket(successor, 7) as service:
        wait_for_datagram(server, service, web.ipv4)
        server.sendto(b"x", (web.ipv4, 40000))
        assert not is_readable(client, 0.5)
        wait_for_datagram(client, server, db.ipv4)
        wait_for_datagram(server, client, web.ipv4)
    h1.agent.send_signal(signal.SIGCONT)
