#pragma once

#include <bit>
#include <cstdint>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::protocol {

/// One outer 5-tuple from a worker to a peer: a format and the index of a source port.
using PathId = uint8_t;
inline constexpr size_t kPathCount = wire::kFormatCount * wire::kLaneCount;

constexpr PathId make_path_id(wire::Format format, size_t port_index) {
  return format * wire::kLaneCount + port_index % wire::kLaneCount;
}
constexpr wire::Format get_format(PathId path) {
  return static_cast<wire::Format>(path / wire::kLaneCount);
}
constexpr uint8_t get_port_index(PathId path) { return path % wire::kLaneCount; }

/// A bit mask of paths.
using PathSet = uint64_t;
static_assert(kPathCount < 64);
inline constexpr PathSet kAllPaths = (PathSet{1} << kPathCount) - 1;

constexpr PathSet to_path_set(PathId path) { return PathSet{1} << path; }
constexpr bool has_path(PathSet paths, PathId path) { return (paths >> path & 1U) != 0; }
constexpr PathSet get_format_paths(wire::Format format) {
  return ((PathSet{1} << wire::kLaneCount) - 1) << make_path_id(format, 0);
}

template <typename Visitor>
void visit_paths(PathSet paths, Visitor visit) {
  for (paths &= kAllPaths; paths != 0; paths &= paths - 1) {
    visit(static_cast<PathId>(std::countr_zero(paths)));
  }
}

/// A path that is silent for this long, while another one to the same peer answers, is fenced.
inline constexpr Duration kPathTimeout = std::chrono::milliseconds(110);

}  // namespace overlay::protocol
