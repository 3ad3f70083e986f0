// The addresses of the VMs of Incus. It saves an instance's configuration beside its disk after it
// has created the TAP devices, and before it starts QEMU.
#pragma once

#include "adopt/libvirt_domains.h"

namespace overlay::adopt {

/// Adds nothing if `directory` does not exist.
void add_incus_interfaces(const std::filesystem::path& directory, DomainInterfaces& interfaces);

}  // namespace overlay::adopt
