#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "wire/bytes.h"

namespace overlay::traffic {

/// Reassembles IPv4 fragments that arrive in order. A packet whose fragments are reordered is never
/// completed, so the checkers see it as lost.
class Reassembler {
 public:
  /// Returns the whole frame, valid until the next call, or nothing while it is incomplete.
  wire::Bytes add_fragment(uint32_t vm, wire::Bytes frame);

 private:
  absl::flat_hash_map<uint64_t, std::vector<uint8_t>> partial_frames_;
  std::vector<uint8_t> whole_frame_;
};

}  // namespace overlay::traffic
