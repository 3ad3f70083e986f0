// libvirt's qemu hook. It delays the start of a domain, also that of a migration's destination,
// until overlayd has a port for each of the domain's interfaces on the overlay.
#pragma once

#include <chrono>
#include <filesystem>
#include <string>

namespace overlay::adopt {

/// Throws RefusalError if a port is still missing after `timeout`, which makes libvirt cancel the
/// start or the migration. Needs no credentials.
void wait_for_domain_ports(const std::string& domain_xml,
                           const std::filesystem::path& runtime_directory,
                           std::chrono::duration<double> timeout);

}  // namespace overlay::adopt
