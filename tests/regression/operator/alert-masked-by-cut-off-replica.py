#!/usr/bin/env python3
"""DG8: a replica without etcd keeps reporting dead hosts as connected, so no example alert fires.

Prometheus scrapes two replicas with docs/alerts.yml. Replica 1 loses etcd, and then h2 dies.
--control leaves replica 1 connected to etcd.
"""
import json
import signal
import time
import urllib.request
from pathlib import Path

from harness import (BIN_DIRECTORY, CONTROLLER_ADDRESS, IS_CONTROL, poll_until, run_command,
                     run_scenario, wait_until)
from operator_setup import OperatorFleet

ALERT_TIMEOUT_SECONDS = 45


def query_prometheus(path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        return json.load(opener.open(f"http://127.0.0.1:9090/api/v1/{path}", timeout=5))["data"]
    except OSError:
        return {}


def test_masked_alert(fleet):
    fleet.start_fleet(2, endpoints=[f"{CONTROLLER_ADDRESS}:7400"])
    run_command(
        "nft",
        "add table ip test; add chain ip test redirect_etcd "
        "{ type nat hook output priority -100; };"
        "add rule ip test redirect_etcd tcp dport 2479 redirect to 2379;"
        "add chain ip test block_etcd { type filter hook output priority -300; }",
    )
    fleet.start_process(
        "controller1",
        BIN_DIRECTORY / "overlay-controller",
        "--listen",
        "127.0.0.1:7401",
        "--http-listen",
        "127.0.0.1:7481",
        "--etcd",
        "127.0.0.1:2479",
        "--credentials",
        fleet.credentials / "controller",
    )
    config_file = fleet.directory / "prometheus.yml"
    config_file.write_text(
        json.dumps(
            {
                "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                "rule_files": [str(Path("docs/alerts.yml").absolute())],
                "scrape_configs": [
                    {
                        "job_name": "overlay",
                        "authorization": {
                            "credentials_file": str(
                                fleet.credentials / "controller/dashboard.token"
                            )
                        },
                        "static_configs": [{"targets": ["127.0.0.1:7480", "127.0.0.1:7481"]}],
                    }
                ],
            }
        )
    )
    fleet.start_process(
        "prometheus",
        "prometheus",
        f"--config.file={config_file}",
        f"--storage.tsdb.path={fleet.directory}/tsdb",
        "--web.listen-address=127.0.0.1:9090",
    )

    def get_connected_values():
        return {
            sample["metric"]["instance"]: sample["value"][1]
            for sample in query_prometheus("query?query=overlay_host_connected").get("result", [])
            if sample["metric"]["host"] == "h2"
        }

    def get_alert_names():
        """Includes pending alerts."""
        return sorted(
            {alert["labels"]["alertname"] for alert in query_prometheus("alerts").get("alerts", [])}
        )

    wait_until(
        lambda: list(get_connected_values().values()) == ["1", "1"] and not get_alert_names(),
        "Prometheus scrapes both replicas",
        40,
    )
    if not IS_CONTROL:
        run_command("nft", "add rule ip test block_etcd tcp dport 2479 drop")
    time.sleep(8)
    fleet.get_host(2).stop_daemon(signal.SIGKILL)
    has_alert = poll_until(get_alert_names, ALERT_TIMEOUT_SECONDS)
    return not has_alert, (
        f"h2 is dead; overlay_host_connected by replica: {get_connected_values()}; "
        f"pending or firing alerts: {get_alert_names()}"
    )


run_scenario(test_masked_alert, OperatorFleet)
