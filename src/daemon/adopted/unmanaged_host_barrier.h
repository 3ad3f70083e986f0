// `overlayd gate`: the start gate of a host that returns to kernel VXLAN.
#pragma once

#include "daemon/config.h"

namespace overlay::daemon {

/// Returns once no frame in the new format is on its way to or from this host. Without `config`,
/// saved tables or a network, it cannot ask the peers and waits for their leases to expire.
void pass_unmanaged_host_barrier(const std::filesystem::path& runtime_directory,
                                 const std::optional<Config>& config,
                                 const wire::CodecTable& codecs);

}  // namespace overlay::daemon
