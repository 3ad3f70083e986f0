// Ends the identity of a port that has outlasted its libvirt domain, as a persistent TAP device
// does, so that its next guest gets none of that domain's tags.
//
// The classifier cannot tell that another process has opened the device. Linux announces it up to
// 1 s late, and overlayd may be down.
#pragma once

#include <filesystem>

namespace overlay::adopt {

/// Returns once no port with PortMark::kTagHash has an identity from before its guest's device was
/// last opened or closed. Throws std::runtime_error.
void block_reused_ports(const std::filesystem::path& runtime_directory);

}  // namespace overlay::adopt
