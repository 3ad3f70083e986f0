#pragma once

#include <memory>
#include <stdexcept>
#include <vector>

#include "io/export.h"
#include "io/link.h"

namespace overlay::io::ethernet {

/// A network adapter: the links that all workers of an Ethernet uplink share.
class Adapter {
 public:
  virtual ~Adapter() = default;

  virtual void export_state(state::EthernetUplink& state, ExportWriter& writer) const = 0;
  /// Called when this process starts serving.
  virtual void activate() {}
  /// No worker reads any more, and another process may continue.
  virtual void freeze() const {}
  /// Any thread. `needs_reopen` means that make_replacement() can succeed now.
  virtual DeviceHealth check_health() const { return {}; }
  /// Releases what this adapter still holds of its interface, and opens that again.
  virtual std::unique_ptr<Adapter> make_replacement(const UplinkConfig& /*config*/) const {
    throw std::logic_error("this type of uplink adapter cannot be replaced");
  }
  /// Returns true if `mac` or `transmit_links` changed. Each uplink must then be reopened.
  virtual bool update_transmit_links() { return false; }

  wire::MacAddress mac = 0;
  /// Worker `i % worker_count` owns link `i`.
  std::vector<std::unique_ptr<Link>> links;
  /// Indexes of `links`, which the workers take in turn. Other links only receive.
  std::vector<size_t> transmit_links;
};

/// Each opens new links if `reader` is null.
std::unique_ptr<Adapter> make_vhost_user_adapter(const UplinkConfig& config, ExportReader* reader);
std::unique_ptr<Adapter> make_xdp_adapter(const UplinkConfig& config, ExportReader* reader);

}  // namespace overlay::io::ethernet
