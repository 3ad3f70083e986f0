"""Faults. Each context manager takes a History, and ends its fault on exit."""

import contextlib
import json

from cloud_operations import fail_over_router, restart_vm
from discovery.scripted_cloud import start_agent
from history import require


def _kill_agent(host):
    host.agent.kill()
    host.agent.wait()


@contextlib.contextmanager
def kill_agent(history):
    host = history.random.choice(history.hosts)
    history.record_event(f"kill the agent of {host.name}")
    _kill_agent(host)
    yield
    start_agent(host)


@contextlib.contextmanager
def kill_daemon(history):
    host = history.random.choice(history.hosts)
    history.record_event(f"kill overlayd on {host.name}")
    host.kill_daemon()
    yield
    host.start_daemon()


@contextlib.contextmanager
def kill_controller(history):
    history.record_event("kill the controller")
    history.fleet.kill_controllers()
    yield
    history.fleet.start_controller()


@contextlib.contextmanager
def partition_host(history):
    host = history.random.choice(history.hosts)
    history.record_event(f"drop the packets between {host.name} and the controller")
    underlay = history.fleet.underlay
    underlay.run_command("nft", "add table ip partition; "
                         "add chain ip partition input { type filter hook input priority 0; }; "
                         f"add rule ip partition input ip saddr {host.address} tcp dport 7400 drop")
    yield
    underlay.run_command("nft", "delete table ip partition")


def lose_host(history):
    """A host dies for good. The cloud restarts its guests elsewhere, and then it is evicted."""
    if history.lost_hosts:
        return
    host = history.hosts.pop(history.random.randrange(len(history.hosts)))
    history.lost_hosts.append(host)
    history.record_event(f"{host.name} loses its power")
    for link in json.loads(history.fleet.underlay.run_shell("ip -json link")):
        if link["ifname"].startswith(f"{host.name}-"):
            history.fleet.underlay.run_shell(f"ip link set {link['ifname']} down")
    _kill_agent(host)
    host.kill_daemon()
    for guest in [guest for guest in history.vms if guest.host is host]:
        restart_vm(history, guest)
    for router in [router for router in history.routers if router.host is host]:
        history.routers.remove(router)
        router.delete_guest()
        fail_over_router(history)
    history.check_connectivity()
    require(history.run_overlayctl("evict", host.name, "--wait") == 0, "the eviction has failed")
