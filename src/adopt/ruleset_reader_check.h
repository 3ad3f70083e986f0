#pragma once

namespace overlay::adopt {

/// Throws RefusalError if Incus or LXD runs on this host, and `nft --json` cannot list the tables
/// that overlayd will add. Those programs then delete a network's tunnel when they restart.
void check_ruleset_readers();

}  // namespace overlay::adopt
