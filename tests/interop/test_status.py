"""What `overlayctl status` says of real hosts while the underlay fails, and afterwards."""

import json
from concurrent.futures import ThreadPoolExecutor

from running_lab import start_lab, wait_until

SCENARIO = """
[fleet]
hosts = 6
vms = 18
networks = 2
rack_size = 2
controllers = 1
[background]
fps = 1500
"""


def test_status_names_where_traffic_fails_until_it_is_repaired(tmp_path):
    def get_findings():
        status = json.loads(lab.run_overlayctl("status", "--json"))
        return [(finding["symptom"], finding["scope"], finding["hosts"])
                for finding in status["path_findings"]]

    def expect_finding(expected, **fault):
        with ThreadPoolExecutor() as executor:
            step = executor.submit(lab.run_step, duration_s=5, **fault)
            wait_until(lambda: expected in get_findings() or step.done(), f"status has {expected}")
            assert not step.done(), f"status lacked {expected} during the fault: {step.exception()}"
        wait_until(lambda: not get_findings(), "status has no finding")

    with start_lab(tmp_path, SCENARIO) as lab:
        expect_finding(("old_format_blocked", "to_host", ["h3"]),
                       action="filter_port", format="vxlan", to="h3")
        lab.run_step(action="stage", stage="switched")
        expect_finding(("fallback", "to_rack", ["h4", "h5"]),
                       action="filter_port", format="geneve", to="rack2", **{"from": "rack0,rack1"})
        expect_finding(("unreachable", "to_host", ["h2"]), action="power_loss", hosts="h2")
