#pragma once

#include <string>
#include <vector>

#include "io/netlink.h"

namespace overlay::io {

/// Gives a device's tbf qdiscs and htb classes their highest rate for as long as it exists, so that
/// they release their frames in order.
class ShaperOverride {
 public:
  /// Throws std::runtime_error if it cannot list them.
  explicit ShaperOverride(int ifindex);
  ~ShaperOverride();

 private:
  struct Shaper;

  void read_shapers(int request_type);
  void write_shaper(const Shaper& shaper, bool is_unlimited) const;

  int ifindex_;
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_ROUTE);
  std::vector<Shaper> shapers_;
};

}  // namespace overlay::io
