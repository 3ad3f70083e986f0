// overlay-gate.service keeps a host that boots as kernel VXLAN off the network until its peers'
// Geneve leases have ended, and installs daemon/adopted/boot_filter.h. A host needs it from its
// take-over until its hand-back.
#pragma once

#include <filesystem>

namespace overlay::adopt {

/// Does nothing unless `runtime_directory` is that of the packaged overlayd, which the unit serves.
/// A failure is only a warning, because a host without systemd can run `overlayd gate` itself.
void set_boot_gate_enabled(const std::filesystem::path& runtime_directory, bool is_enabled);

}  // namespace overlay::adopt
