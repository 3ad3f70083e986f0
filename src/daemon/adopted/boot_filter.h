// Keeps the rules of an adopted host in force from its boot until overlayd has adopted it again.
//
// Invariant: a bridge with a VXLAN device forwards only if the saved state shows that its networks
// enforce no rule. The filter is a form of the nftables table `bridge overlayd`, so the first table
// that any release's overlayd writes replaces it atomically, and a hand-back removes it. So does
// the agent of a host that the inventory lists as unmanaged.
#pragma once

#include <filesystem>

namespace overlay::daemon {

/// Does nothing if the host is not adopted, or if overlayd has run in `runtime_directory` since the
/// boot. `config_file` may be invalid or missing. Throws std::runtime_error.
void install_boot_filter(const std::filesystem::path& config_file,
                         const std::filesystem::path& runtime_directory);

}  // namespace overlay::daemon
