#pragma once

#include <array>
#include <cstdint>

#include "wire/format.h"

namespace overlay::datapath {

/// The tunnel options of one VM's frames.
struct FrameOptions {
  uint8_t tag_count = 0;
  bool has_loss_repair = false;
};

/// Counts the options of the local VMs. An underlay may drop packets for their options, so the
/// control messages that vouch for a path carry the largest of each kind.
class OptionUsage {
 public:
  void add_vm(FrameOptions options) { count_vm(options, 1); }
  void remove_vm(FrameOptions options) { count_vm(options, -1); }

  FrameOptions get_largest_options() const {
    uint8_t tag_count = wire::kMaxTagCount;
    while (tag_count != 0 && vm_counts_[tag_count] == 0) {
      --tag_count;
    }
    return {tag_count, loss_repair_vm_count_ != 0};
  }

 private:
  void count_vm(FrameOptions options, int32_t count) {
    vm_counts_[options.tag_count] += count;
    loss_repair_vm_count_ += options.has_loss_repair ? count : 0;
  }

  /// By tag count.
  std::array<int32_t, wire::kMaxTagCount + 1> vm_counts_ = {};
  int32_t loss_repair_vm_count_ = 0;
};

}  // namespace overlay::datapath
