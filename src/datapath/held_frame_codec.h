#pragma once

#include <absl/container/flat_hash_map.h>

#include "datapath/encapsulation.h"
#include "datapath/hold_pool.h"
#include "protocol/engine_state.pb.h"

namespace overlay::datapath {

/// Converts hold queues to and from a handover state. Each encapsulation is stored once.
class HeldFrameCodec {
 public:
  using SavedFrames = google::protobuf::RepeatedPtrField<state::HeldFrame>;

  /// For saving: adds encapsulations to `output`.
  explicit HeldFrameCodec(state::Engine& output) : output_(&output) {}
  /// For restoring.
  HeldFrameCodec(HoldPool& hold_pool, const wire::CodecTable& codecs, const state::Engine& input);

  void save(const HoldQueue& queue, SavedFrames& saved);
  void restore(const SavedFrames& saved, HoldQueue& queue);
  void save_frame(wire::Bytes bytes, const Encapsulation& encapsulation, protocol::Time enqueued_at,
                  state::HeldFrame& saved);
  /// The frame's bytes are those in `saved`.
  std::pair<ValidatedFrame, std::shared_ptr<const Encapsulation>> read_frame(
      const state::HeldFrame& saved) const;

 private:
  state::Engine* output_ = nullptr;
  absl::flat_hash_map<const Encapsulation*, uint32_t> source_indexes_;
  HoldPool* hold_pool_ = nullptr;
  std::vector<std::shared_ptr<const Encapsulation>> sources_;
};

}  // namespace overlay::datapath
