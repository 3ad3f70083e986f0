// libvirt's qemu hook. It delays the start of a domain, also that of a migration's destination,
// until overlayd has a port for each of the domain's interfaces on the overlay.
#pragma once

#include <chrono>
#include <string>

#include "adopt/state_directory.h"

namespace overlay::adopt {

/// Throws RefusalError if a port is still missing after `timeout`, which makes libvirt cancel the
/// start or the migration. Needs no credentials.
void wait_for_domain_ports(const std::string& domain_xml, const DaemonPaths& paths,
                           std::chrono::duration<double> timeout);

}  // namespace overlay::adopt
