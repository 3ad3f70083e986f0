// libvirt's qemu hook. It delays a domain, also a migration's destination, until it can use its
// ports. Both functions throw RefusalError after `timeout`, which makes libvirt cancel the start or
// the migration. They need no credentials.
#pragma once

#include <chrono>
#include <string>

#include "adopt/port_watch.h"
#include "adopt/state_directory.h"

namespace overlay::adopt {

/// For the operation `start`. Waits until overlayd has the ports that the operator declares. If the
/// host `reports_ports`, those on bridges are not among them.
void wait_for_domain_ports(const std::string& domain_xml, const DaemonPaths& paths,
                           bool reports_ports, std::chrono::duration<double> timeout);

/// For the operation `started`, which precedes a migration's first transfer. If the domain is
/// migrating to a host that reports its ports, waits until the move of each port is armed.
void wait_for_armed_moves(const std::string& domain_xml, const PortWatchOptions& options,
                          std::chrono::duration<double> timeout);

}  // namespace overlay::adopt
