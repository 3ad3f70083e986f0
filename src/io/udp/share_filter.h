#pragma once

#include <optional>

#include "io/share_account.h"

namespace overlay::io::udp {

/// Applies io/queue_shares.h to one UDP socket.
class ShareFilter {
 public:
  /// The costs that a sole network may queue. Its datagrams would fill a socket without the filter
  /// no later.
  static constexpr int32_t kMaxNetworkCost = 80 << 20;

  /// Empty, after one warning, if the kernel refuses the program. Forwarding works without it.
  static std::optional<ShareFilter> load_filter();

  /// Replaces the socket's filter, which may be that of an earlier process, and starts enforcing.
  void attach_to_socket(int socket);
  ShareAccount& get_account() { return account_; }
  const ShareAccount& get_account() const { return account_; }

 private:
  explicit ShareFilter(const common::FileDescriptor& share_map);

  ShareAccount account_;
  common::FileDescriptor program_;
};

}  // namespace overlay::io::udp
