// The parts of the dashboard that list hosts or pairs. Each has a bounded size, so the controller
// groups, zooms and searches for the page.
#pragma once

#include <nlohmann/json.hpp>

#include "controller/fleet_state.h"
#include "controller/membership/host_directory.h"

namespace overlay::controller {

struct DashboardQuery {
  /// The first row and column of the zoomed matrix. Empty: all hosts.
  std::optional<std::pair<int, int>> zoom_origin;
  /// A listed pair or host has every word of its search.
  std::string pair_search;
  std::string host_search;
};

class DashboardView {
 public:
  using Json = nlohmann::ordered_json;
  /// Of the tenant frames that an adopted host has sent and delivered since its overlayd started.
  struct FrameCounts {
    uint64_t kernel_count;
    uint64_t total_count;
  };
  struct Host {
    const api::HostState* state;
    uint32_t address;
    uint32_t underlay_mtu;
    bool is_adopted;
    FrameCounts frame_counts;
    /// Null if the host has reported no traffic.
    std::shared_ptr<const schema::HostPeers> peers;
  };

  explicit DashboardView(std::vector<Host> hosts);

  /// One digit for each host, in the matrix's order: its index in dashboard.js's STAGES.
  std::string format_stages() const;
  /// Of all adopted hosts. Empty if none has reported a frame.
  std::string format_fast_path_share() const;
  Json make_matrix(const DashboardQuery& query) const;
  // Each returns {"rows": the first rows, "count": the number of all}.
  Json list_failing_pairs(std::string_view search) const;
  Json list_hosts(std::string_view search) const;
  Json list_host_errors() const;
  /// The paths that carry less than both of their hosts are set to, narrowest first.
  Json list_narrow_paths() const;

 private:
  struct Pair {
    int source;
    int destination;
    /// The index in dashboard.js's CELL_COLORS.
    uint8_t kind;
    uint32_t path_mtu;
  };

  /// The first host of each block from `first` to `end`, and `end`.
  std::vector<int> split_hosts(int first, int end, int block_size) const;
  Json describe_blocks(const std::vector<int>& bounds) const;

  /// Ordered by rack and name.
  std::vector<Host> hosts_;
  /// Those with recent traffic, ordered by source.
  std::vector<Pair> pairs_;
};

}  // namespace overlay::controller
