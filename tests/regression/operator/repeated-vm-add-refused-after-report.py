#!/usr/bin/env python3
"""An identical `vm add --port adopted` is refused when it is repeated, if the first one
replaced the reported VM of a libvirt domain.

With --control, the first `vm add` precedes the guest's start.
"""

import uuid

from harness import LinuxGuest, run_scenario
from joined_fleet import JoinedFleet

MAC = "52:54:00:00:01:01"
DOMAIN_STATUS = f"""<domstatus><job type='none' async='none'/><domain type='kvm'><name>web-1</name>
<uuid>{uuid.UUID(int=1)}</uuid><devices><interface type='bridge'><mac address='{MAC}'/>
<target dev='vnet9'/></interface></devices></domain></domstatus>"""


def run_test(fleet, is_control):
    (host,) = fleet.create_hosts(1)
    (host.directory / "libvirt").mkdir()
    LinuxGuest(host)
    fleet.join_hosts()
    arguments = ("vm", "add", "web-1", "--network=vni-100", "--host=h1", "--port=adopted",
                 f"--mac={MAC}", "--tags=10", "--wait")
    if is_control:
        fleet.run_overlayctl(*arguments)
    (host.directory / "libvirt" / "web-1.xml").write_text(DOMAIN_STATUS)
    fleet.wait_for_vm(LinuxGuest(host, mac=MAC, port="vnet9"))
    fleet.run_overlayctl(*arguments)
    result = fleet.run_overlayctl(*arguments, check=False)
    return result.returncode != 0, f"the repeat exited {result.returncode}: {result.output.strip()}"


run_scenario(run_test, JoinedFleet)
