#include "controller/dashboard_view.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <cstring>

namespace overlay::controller {
namespace {

using Json = DashboardView::Json;

enum Kind : uint8_t { kIdle, kOld, kNew, kBoth, kFallback, kUnreachable, kUnknown, kKindCount };

/// More hosts than this are grouped into blocks, so that a cell stays several pixels wide.
constexpr int kMaxCellCount = 100;
/// A block ends with its rack, unless an axis would then have more blocks than this.
constexpr size_t kMaxBlockCount = 160;
constexpr int kZoomHostCount = 20;
constexpr size_t kMaxRowCount = 200;
constexpr size_t kMaxProblemCount = 50;

/// `formats` is an element of HostPeers.formats.
uint8_t select_kind(uint32_t formats) {
  if ((formats & kUnreachableFlag) != 0) {
    return kUnreachable;
  }
  if ((formats & kFallbackFlag) != 0) {
    return kFallback;
  }
  return (wire::has_format(formats, wire::kOldFormat) ? kOld : kIdle) |
         (wire::has_format(formats, wire::kNewFormat) ? kNew : kIdle);
}

/// One failing pair colors its whole block.
uint8_t merge_kinds(uint8_t first, uint8_t second) {
  return std::max(first, second) > kBoth ? std::max(first, second) : first | second;
}

class Search {
 public:
  explicit Search(std::string_view text)
      : words_(absl::StrSplit(absl::AsciiStrToLower(std::string(text)), absl::ByAnyChar(" \t"),
                              absl::SkipEmpty())) {}

  bool is_empty() const { return words_.empty(); }
  bool matches_text(std::string text) const {
    absl::AsciiStrToLower(&text);
    return std::ranges::all_of(
        words_, [&](const std::string& word) { return text.find(word) != std::string::npos; });
  }

 private:
  std::vector<std::string> words_;
};

class RowList {
 public:
  explicit RowList(size_t max_count) : max_count_(max_count) {}

  /// Calls `make_row` only if the row is listed.
  void add_row(const auto& make_row) {
    if (count_++ < max_count_) {
      rows_.push_back(make_row());
    }
  }
  Json convert_to_json() const { return {{"rows", rows_}, {"count", count_}}; }

 private:
  size_t max_count_;
  size_t count_ = 0;
  Json rows_ = Json::array();
};

/// Rounds down, so that 100% means every frame.
std::string format_share(const DashboardView::FrameCounts& counts) {
  if (counts.total_count == 0) {
    return "";
  }
  const double share =
      static_cast<double>(counts.kernel_count) / static_cast<double>(counts.total_count);
  return fmt::format("{:.1f}%", std::floor(share * 1000) / 10);
}

std::vector<std::string> describe_host(const DashboardView::Host& view_host) {
  const api::HostState& host = *view_host.state;
  std::string connection = host.is_exempt() ? "exempt" : "unmanaged";
  std::string stage;
  std::string target;
  if (host.is_managed()) {
    connection = host.is_connected() ? "connected" : "absent";
    stage = host.confirmed_stage();
    target = host.target() != stage ? "→ " + host.target() : "";
    if (stage.empty()) {
      stage = "unconfirmed: " + host.lowest_stage() +
              (host.lowest_stage() != host.highest_stage() ? " to " + host.highest_stage() : "");
    }
  }
  return {host.name(),
          host.rack(),
          host.address(),
          connection,
          stage,
          target,
          format_share(view_host.frame_counts),
          fmt::format("{} {}", host.software_version(), fmt::join(host.formats(), " ")),
          host.error()};
}

}  // namespace

DashboardView::DashboardView(std::vector<Host> hosts) : hosts_(std::move(hosts)) {
  std::ranges::sort(hosts_, [](const Host& left, const Host& right) {
    const int order = ::strverscmp(left.state->rack().c_str(), right.state->rack().c_str());
    return (order != 0 ? order
                       : ::strverscmp(left.state->name().c_str(), right.state->name().c_str())) < 0;
  });
  absl::flat_hash_map<uint32_t, int> indexes;
  for (int index = 0; index < std::ssize(hosts_); ++index) {
    indexes[hosts_[index].address] = index;
  }
  for (int source = 0; source < std::ssize(hosts_); ++source) {
    const schema::HostPeers* peers = hosts_[source].peers.get();
    for (int index = 0; peers != nullptr && index < peers->addresses_size(); ++index) {
      if (const auto entry = indexes.find(peers->addresses(index)); entry != indexes.end()) {
        pairs_.push_back(
            {source, entry->second, select_kind(peers->formats(index)), peers->path_mtus(index)});
      }
    }
  }
}

std::string DashboardView::format_stages() const {
  constexpr size_t kUnmanaged = protocol::kStageInfo.size() + 1;
  std::string digits;
  for (const Host& host : hosts_) {
    // An unconfirmed host has no stage, and gets the index after the last one.
    const size_t index = std::ranges::find(protocol::kStageInfo, host.state->confirmed_stage(),
                                           &protocol::StageInfo::name) -
                         protocol::kStageInfo.begin();
    digits.push_back(static_cast<char>('0' + (host.state->is_managed() ? index : kUnmanaged)));
  }
  return digits;
}

std::string DashboardView::format_fast_path_share() const {
  FrameCounts sums = {};
  for (const Host& host : hosts_) {
    sums.kernel_count += host.frame_counts.kernel_count;
    sums.total_count += host.frame_counts.total_count;
  }
  return format_share(sums);
}

std::vector<int> DashboardView::split_hosts(int first, int end, int block_size) const {
  std::vector<int> bounds;
  for (const bool ends_with_rack : {true, false}) {
    bounds.clear();
    for (int index = first; index < end; ++index) {
      if (bounds.empty() || index - bounds.back() == block_size ||
          (ends_with_rack && hosts_[index].state->rack() != hosts_[bounds.back()].state->rack())) {
        bounds.push_back(index);
      }
    }
    if (bounds.size() <= kMaxBlockCount) {
      break;
    }
  }
  bounds.push_back(end);
  return bounds;
}

Json DashboardView::describe_blocks(const std::vector<int>& bounds) const {
  Json blocks = Json::array();
  for (size_t index = 0; index + 1 < bounds.size(); ++index) {
    const api::HostState& first = *hosts_[bounds[index]].state;
    blocks.push_back({{"first", bounds[index]},
                      {"end", bounds[index + 1]},
                      {"rack", first.rack()},
                      {"name", first.name()},
                      {"last_name", hosts_[bounds[index + 1] - 1].state->name()}});
  }
  return blocks;
}

Json DashboardView::make_matrix(const DashboardQuery& query) const {
  const auto total_count = static_cast<int>(hosts_.size());
  const int host_count = query.zoom_origin ? std::min(kZoomHostCount, total_count) : total_count;
  const int block_size = std::max(1, (host_count + kMaxCellCount - 1) / kMaxCellCount);
  const auto split_axis = [&](int origin) {
    const int first = std::clamp(origin, 0, total_count - host_count);
    return split_hosts(first, first + host_count, block_size);
  };
  const auto [first_row, first_column] = query.zoom_origin.value_or(std::pair(0, 0));
  const std::vector<int> rows = split_axis(first_row);
  const std::vector<int> columns = split_axis(first_column);
  const auto find_block = [](const std::vector<int>& bounds, int index) -> std::optional<size_t> {
    const auto next = std::ranges::upper_bound(bounds, index);
    return next != bounds.begin() && next != bounds.end() ? std::optional(next - bounds.begin() - 1)
                                                          : std::nullopt;
  };

  std::array<size_t, kKindCount> counts = {};
  std::vector<std::string> cells(rows.size() - 1, std::string(columns.size() - 1, char{kIdle}));
  for (const Pair& pair : pairs_) {
    ++counts[pair.kind];
    const auto row = find_block(rows, pair.source);
    if (const auto column = find_block(columns, pair.destination); row && column) {
      char& cell = cells[*row][*column];
      cell = static_cast<char>(merge_kinds(cell, pair.kind));
    }
  }
  for (size_t row = 0; row < cells.size(); ++row) {
    const bool lacks_report = std::any_of(
        hosts_.begin() + rows[row], hosts_.begin() + rows[row + 1],
        [](const Host& host) { return !host.state->is_connected() || !host.state->is_managed(); });
    for (char& cell : cells[row]) {
      cell = static_cast<char>('0' + (cell == kIdle && lacks_report ? int{kUnknown} : cell));
    }
  }
  return {{"block_size", block_size},
          {"rows", describe_blocks(rows)},
          {"columns", describe_blocks(columns)},
          {"cells", cells},
          {"pair_counts", counts}};
}

Json DashboardView::list_failing_pairs(std::string_view search_text) const {
  const Search search(search_text);
  const auto describe_end = [&](int index) {
    const api::HostState& host = *hosts_[index].state;
    return host.rack().empty() ? host.name() : fmt::format("{} ({})", host.name(), host.rack());
  };
  RowList list(kMaxRowCount);
  for (const uint8_t kind : {kUnreachable, kFallback}) {
    for (const Pair& pair : pairs_) {
      const auto describe_pair = [&] {
        return describe_end(pair.source) + " → " + describe_end(pair.destination);
      };
      if (pair.kind == kind && (search.is_empty() || search.matches_text(describe_pair()))) {
        list.add_row([&] { return Json::array({describe_pair(), kind}); });
      }
    }
  }
  return list.convert_to_json();
}

Json DashboardView::list_hosts(std::string_view search_text) const {
  const Search search(search_text);
  RowList list(kMaxRowCount);
  for (size_t index = 0; index < hosts_.size(); ++index) {
    const std::vector<std::string> cells = describe_host(hosts_[index]);
    if (search.matches_text(fmt::to_string(fmt::join(cells, " ")))) {
      list.add_row([&] { return Json{{"index", index}, {"cells", cells}}; });
    }
  }
  return list.convert_to_json();
}

Json DashboardView::list_host_errors() const {
  RowList list(kMaxProblemCount);
  for (const Host& host : hosts_) {
    if (!host.state->error().empty()) {
      list.add_row([&] { return host.state->name() + ": " + host.state->error(); });
    }
  }
  return list.convert_to_json();
}

Json DashboardView::list_narrow_paths() const {
  std::vector<Pair> paths;
  std::ranges::copy_if(pairs_, std::back_inserter(paths), [&](const Pair& pair) {
    return pair.path_mtu != 0 && pair.path_mtu < std::min(hosts_[pair.source].underlay_mtu,
                                                          hosts_[pair.destination].underlay_mtu);
  });
  std::ranges::stable_sort(paths, {}, &Pair::path_mtu);
  RowList list(kMaxProblemCount);
  for (const Pair& path : paths) {
    list.add_row([&] {
      return Json{{"source", hosts_[path.source].state->name()},
                  {"destination", hosts_[path.destination].state->name()},
                  {"path_mtu", path.path_mtu}};
    });
  }
  return list.convert_to_json();
}

}  // namespace overlay::controller
