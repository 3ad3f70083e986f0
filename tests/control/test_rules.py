"""Operators edit, count and trace rules, and learn which hosts cannot enforce them."""
import grpc
import pytest
from harness import wait_until
from mock_host import open_channel
from schema import host_api_pb2
from schema import operator_api_pb2 as api

CONNECTION_RULES = 1 << 18
DATABASE_RULE = ["allow", "--from", "web", "--to", "db", "--protocol", "tcp", "--ports",
                 "5432,6000-6010"]


def restart_host(host, capabilities):
    host.stop()
    host.capabilities = capabilities
    update_count = len(host.updates)
    host.start()
    wait_until(lambda: len(host.updates) > update_count)


@pytest.fixture
def shop(cluster):
    """Only h4 runs release 0.4.0. In the stateful network `pair`, p1 is web and p2 is db."""
    for name in ("h1", "h2", "h3"):
        restart_host(cluster.hosts[name], CONNECTION_RULES)
    for command in ["wait", "tag add web 10", "tag add db 20", "vm set-tags p1 web",
                    "vm set-tags p2 db,7", "network set pair --default deny --stateful true"]:
        cluster.run_ctl(*command.split())
    cluster.run_ctl("rule", "add", "pair", *DATABASE_RULE, "--name", "postgres", "--wait")
    return cluster


def get_warnings(cluster):
    return {warning["cause"]: (warning["hosts"], warning["networks"])
            for warning in cluster.get_status()["rule_warnings"]}


def test_edits_reach_the_hosts_and_can_be_repeated(shop):
    network = shop.hosts["h2"].networks[2]
    assert network.stateful and [
        (rule.source_tag, rule.destination_tag, rule.protocol, rule.allow, rule.allow_protocol,
         [(ports.first, ports.last) for ports in rule.ports]) for rule in network.rules
    ] == [(10, 20, 6, False, True, [(5432, 5432), (6000, 6010)])]
    for command in ["tag add cache 30", "rule add pair deny --from cache --position 1",
                    "rule add pair allow --protocol icmp --icmp-types echo-request",
                    "network set pair --audit true", "rule remove pair deny --from 30",
                    "rule remove pair postgres", "network set pair --rule allow:web:db:udp:53",
                    "network add n --vni 9 --stateful --default-tags web", "tag remove cache"]:
        first, repeat = [shop.read_json(*command.split(), "--wait") for _ in range(2)]
        assert first["is_changed"] and not repeat["is_changed"], command
    shop.run_ctl("wait")
    assert shop.run_ctl("tag", "list").split() == ["NAME", "VALUE", "db", "20", "web", "10"]
    path = shop.directory / "export.toml"
    path.write_text(shop.run_ctl("export"))
    assert ('{ source_tag = "web", destination_tag = "db", protocol = "udp", ports = [53], '
            'action = "allow" }') in path.read_text()
    assert "no change" in shop.run_ctl("apply", path)

    for command, status, expected in [
            ("rule add pair allow --from cache", 2, "tag 'cache' is not a known name"),
            ("rule add pair allow --ports 22", 2, "ports need the protocol tcp, udp or sctp"),
            ("rule add none allow", 2, "network 'none': not in the inventory"),
            ("rule remove pair postgres --from web", 2, "follow 'allow' or 'deny'"),
            ("tag add web 11", 3, "already in the inventory, with the value 10"),
            ("tag add www 10", 2, "the value 10 has the name 'web'"),
            ("rule add pair deny --from web --to db --protocol udp --ports 53", 0,
             "the rule never decides"),
            ("network set pair --stateful false", 0, "changed 1 network"),
            ("rule add pair allow --to web", 0, "replies and ARP need rules of their own")]:
        assert expected in shop.run_ctl(*command.split(), status=status)
    assert "the value is empty" in shop.run_ctl("rule", "add", "pair", "allow", "--from", "",
                                                status=2)


def test_release_040_gets_no_rule_that_it_would_misread_unless_it_is_downgraded(shop):
    for command in ["rule add wide deny --protocol tcp", "network set wide --stateful true",
                    "network set wide --audit true", "vm move p1 h4", "vm move p1 h4 --cold",
                    "vm add p4 --network pair --host h4 --mac 020000000004"]:
        assert "so upgrade 1 host (h4) first" in shop.run_ctl(*command.split(), status=3)
    shop.run_ctl("rule", "add", "wide", "deny", "--from", "db")
    assert get_warnings(shop) == {}

    restart_host(shop.hosts["h2"], 0)
    wait_until(lambda: get_warnings(shop) == {"old_release": (["h2"], ["pair"])})
    assert "deny more than they say on 1 host (h2)" in shop.run_ctl("status")
    assert 'hosts_with_unenforced_rules{cause="old_release"} 1' in shop.fetch_page("/metrics")
    shop.hosts["h1"].answer_command = lambda command: host_api_pb2.CommandResult()
    assert shop.read_json("trace", "p1", "p2", "--protocol", "tcp", "--port", 5432)[
        "verdict"] == "drop_policy"
    assert "deny more than they say" in shop.run_ctl("rule", "remove", "pair", "postgres")
    shop.run_ctl("vm", "move", "p2", "h3", "--cold")
    assert get_warnings(shop) == {}

    with (open_channel(shop.controllers[0].endpoint, shop.credentials / "operator",
                       [("grpc.primary_user_agent", "grpc-c++/1.51.1")]) as channel,
          pytest.raises(grpc.RpcError, match="tag names, which overlayctl 0.4.0 would erase")):
        channel.unary_unary("/overlay.schema.v1.OperatorApi/MakeChange")(
            api.ChangeRequest(edit={"replace": {}}, knows_all_settings=True).SerializeToString(),
            wait_for_ready=True, timeout=60)


def test_unmanaged_hosts_are_named_when_a_rule_a_vm_or_a_hand_back_concerns_them(shop):
    shop.run_ctl("host", "add", "kernel", "--address", "192.0.2.99", "--unmanaged")
    expected = "the rules of 1 network (pair) do not protect the VMs on 1 host (kernel)"
    for command in ["vm add p3 --network pair --host kernel --mac 020000000003",
                    "rule add pair deny --protocol udp", "rule list pair --no-counters", "status"]:
        assert expected in shop.run_ctl(*command.split())
    assert "warning" not in shop.run_ctl("vm", "remove", "p3")
    assert get_warnings(shop) == {}
    assert "do not protect the VMs on 1 host (h2)" in shop.run_ctl("host", "unmanage", "h2")
    assert get_warnings(shop) == {"unmanaged": (["h2"], ["pair"])}


def test_counters_and_drops_are_collected_from_the_hosts(shop):
    rule_id = int(shop.read_json("rule", "list", "pair", "--no-counters")["rules"][0]["id"], 16)
    for number in (1, 2):
        def answer_command(command, number=number):
            assert command.rules.vni == 2
            return host_api_pb2.CommandResult(rules={"denied_frames": [{
                "unix_time_ms": 9000 - 1000 * number, "source_mac": 0x020000000000 + number,
                "destination_mac": 0x020000000003 - number, "flow": f"flow{number}",
                "is_audited": number == 2}]} if command.rules.lists_denied_frames else {
                "counters": [{"rule_id": rule_id, "frame_count": number},
                             {"rule_id": 0, "frame_count": 10 * number}]})

        shop.hosts[f"h{number}"].answer_command = answer_command
    assert [line.split() for line in shop.run_ctl("rule", "list", "pair").splitlines()[2:]] == [
        f"1 {rule_id:08x} 3 allow web > db tcp 5432,6000-6010 postgres".split(),
        "default 30 default deny".split()]
    assert [line.split() for line in shop.run_ctl("rule", "drops", "pair").splitlines()[1:]] == [
        "1970-01-01T00:00:07Z h2 p2 p1 flow2 audited default default deny".split(),
        "1970-01-01T00:00:08Z h1 p1 p2 flow1 dropped default default deny".split()]
    shop.hosts["h2"].stop()
    rules = shop.read_json("rule", "list", "pair")
    assert rules["default_frame_count"] == 10
    assert [host["host"] for host in rules["silent_hosts"]] == ["h2"]


def test_trace_names_the_deciding_rule_and_judges_the_reply(shop):
    frames = []

    def answer_trace(command):
        frames.append(command.trace.frame)
        return host_api_pb2.CommandResult()

    def trace(command):
        result = shop.read_json("trace", *command.split())
        return result["verdict"], result["are_replies_denied"], *[
            (verdict["is_allowed"], verdict["basis"])
            for verdict in (result["request"], result.get("reply")) if verdict]

    for name in ("h1", "h2"):
        shop.hosts[name].answer_command = answer_trace
    database = "10.0.0.1 10.0.0.2 --network pair --protocol tcp --port 6010"
    assert trace(database) == ("forwarded", False, (True, "rule"), (True, "connection"))
    assert frames[0][23] == 6 and frames[0][26:38].hex() == "0a000001" "0a000002" "c000" "177a"
    output = shop.run_ctl("trace", *database.split())
    assert "tcp 10.0.0.1:49152 > 10.0.0.2:6010: allowed by rule 1" in output
    assert "tcp 10.0.0.2:6010 > 10.0.0.1:49152: allowed as a reply, by rule 1" in output
    assert trace("p1 p2 --source-ip fd00::1 --destination-ip fd00::2 --protocol tcp --port 5432")[
        0] == "forwarded"
    for command in ["p1 p2 --protocol tcp --port 6011", "p1 10.0.0.2 --protocol udp --port 5432",
                    "p2 p1 --protocol tcp --port 5432", "p1 p2 --protocol icmp"]:
        assert trace(command) == ("drop_policy", False, (False, "default"))
    for command, expected in [("10.0.0.1 10.0.0.2", "2 VMs have the ip 10.0.0.1"),
                              ("p1 10.0.0.9", "no VM has the ip 10.0.0.9"),
                              ("p1 p2 --protocol tcp", "need a port")]:
        assert expected in shop.run_ctl("trace", *command.split(), status=2)

    shop.run_ctl("network", "set", "pair", "--stateful", "false")
    assert trace(database) == ("forwarded", True, (True, "rule"), (False, "default"))
    # ARP is still denied.
    shop.run_ctl("rule", "add", "pair", "allow", "--from", "db", "--protocol", "tcp")
    assert trace(database) == ("forwarded", True, (True, "rule"), (True, "rule"))
    shop.run_ctl("network", "set", "pair", "--audit", "true")
    assert trace("p1 p2 --protocol icmp") == (
        "forwarded", False, (False, "default"), (False, "default"))
    assert "because the network audits" in shop.run_ctl("trace", "p1", "p2")
