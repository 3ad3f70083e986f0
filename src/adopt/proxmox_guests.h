// What Proxmox VE knows of its guests, from its cluster file system. That has the configuration of
// every guest on every node, and a device's name has its guest's ID.
#pragma once

#include <chrono>
#include <set>
#include <span>

#include "adopt/bridge_types.h"
#include "adopt/libvirt_domains.h"

namespace overlay::adopt {

class ProxmoxGuests {
 public:
  using Clock = std::chrono::steady_clock;

  /// On another platform, `directory` does not exist.
  explicit ProxmoxGuests(std::filesystem::path directory);

  /// Adds the guests' devices among `links` to `interfaces`.
  void add_interfaces(std::span<const Link> links, DomainInterfaces& interfaces);

  /// The time for the next call of consume_changes(). The file system has no notifications.
  Clock::time_point get_poll_time() const { return poll_time_; }
  /// True if a guest's configuration has changed since the last call.
  bool consume_changes();

 private:
  std::filesystem::path directory_;
  Clock::time_point poll_time_;
  std::string version_;
  /// The guests that this node has had while they were locked for a migration. A configuration
  /// moves to the destination before its guest does, and the lock ends after that.
  std::set<std::string> leaving_ids_;
};

}  // namespace overlay::adopt
