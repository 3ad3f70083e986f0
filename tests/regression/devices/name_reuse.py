"""A vhost-user VM's name passes to another MAC address of the same network while its guest runs."""

import signal

from devices_setup import DeviceFleet, format_vm
from harness import SetupError, format_mac
from guest_process import GuestProcess


def check_name_reuse(is_edit, is_daemon_stopped):
    """Returns the exit status. With `is_edit`, the VM stays, and so must its guest."""
    fleet = DeviceFleet(1, [format_vm(1, 1, "a", "vhost-user"), format_vm(2, 1, "a", "vhost-user")])
    fleet.get_host(1).start_daemon()
    fleet.run_overlayctl_line("wait")
    guest = GuestProcess(fleet.get_socket_path(1, 1))
    if not guest.is_admitted():
        raise SetupError("vm1's guest is refused before the change")
    if is_daemon_stopped:
        fleet.get_host(1).stop_daemon(signal.SIGTERM)
    if is_edit:
        path = fleet.inventory_path
        path.write_text(path.read_text().replace(format_mac(1), format_mac(11)))
        fleet.run_overlayctl_line(f"apply {path}")
    else:
        fleet.run_overlayctl_line("vm remove vm1")
        if not is_daemon_stopped:
            fleet.run_overlayctl_line("wait")
        fleet.run_overlayctl_line(
            f"vm add vm1 --network a --host h1 --mac {format_mac(11)} " "--accept-mtu-reduction"
        )
    if is_daemon_stopped:
        fleet.get_host(1).start_daemon()
    fleet.run_overlayctl_line("wait")
    results = [guest.is_admitted()]
    fleet.get_host(1).stop_daemon(signal.SIGKILL)
    fleet.get_host(1).start_daemon()
    fleet.run_overlayctl_line("wait")
    results += [guest.is_admitted(), GuestProcess(fleet.get_socket_path(1, 1)).is_admitted()]
    expected = [is_edit, is_edit, True]
    print(f"{'OK' if results == expected else 'BUG'}: admissions of the previous guest before and "
          f"after a crash, and of a new guest: {results}, expected {expected}")
    return int(results != expected)
