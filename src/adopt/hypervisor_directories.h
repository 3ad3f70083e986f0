#pragma once

#include <filesystem>

namespace overlay::adopt {

/// Where the hypervisors describe their guests. A host has one of them, or none.
struct HypervisorDirectories {
  std::filesystem::path libvirt = "/run/libvirt/qemu";
  std::filesystem::path proxmox = "/etc/pve";
  std::filesystem::path incus = "/var/lib/incus";
};

}  // namespace overlay::adopt
