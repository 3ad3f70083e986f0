#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "io/netlink.h"

namespace overlay::io {

/// Gives a device's tbf qdiscs and htb classes their highest rate for as long as it exists, so that
/// they release their frames in order.
class ShaperOverride {
 public:
  /// The original settings are in a file in `directory` meanwhile. Throws std::runtime_error if it
  /// cannot list the shapers.
  ShaperOverride(int ifindex, const std::filesystem::path& directory);
  ~ShaperOverride();

  /// Restores the settings that another process has left in `directory`.
  static void restore_saved_shapers(const std::filesystem::path& directory);

 private:
  struct Shaper;

  void read_shapers(int request_type);
  void save_shapers() const;
  void load_shapers();
  void write_shaper(const Shaper& shaper, bool is_unlimited) const;

  int ifindex_;
  std::filesystem::path path_;
  NetlinkSocket socket_ = open_netlink_socket(NETLINK_ROUTE);
  std::vector<Shaper> shapers_;
};

}  // namespace overlay::io
