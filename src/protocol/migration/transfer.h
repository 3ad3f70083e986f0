// The batches that a moved VM's new host pulls from its old one, one at a time and in order.
//
// The new host applies a batch's frames only after the old one has confirmed its acknowledgement.
// So a frame arrives at most once, and neither host needs to record anything: a restart loses only
// the frames that were in the restarted host.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/migration/move_timer.h"
#include "protocol/move_state.pb.h"
#include "wire/move_message.h"

namespace overlay::protocol {

/// The old host's end. It only answers, so it has no timer.
class TransferWriter {
 public:
  /// `id` is random.
  explicit TransferWriter(uint64_t id) { state_.set_batch_id(id); }
  void restore(const state::TransferWriter& state) { state_ = state; }

  void on_pull(const wire::PullRequest& request);
  bool has_batch() const { return !state_.batch().empty(); }
  /// Call only without has_batch(). Does nothing if `batch` has only the last status.
  void write_batch(wire::TransferBatch batch);
  /// Returns the new chunks that the window permits. After a pull, it adds those that have been
  /// unacknowledged for `resend_interval`, and returns at least one.
  std::vector<wire::TransferChunk> poll_chunks(Duration resend_interval, Time now);
  /// True if the last poll_chunks() repeated a chunk.
  bool is_resending() const { return is_resending_; }
  const state::TransferWriter& get_state() const { return state_; }

 private:
  uint32_t get_chunk_count() const;

  state::TransferWriter state_;
  std::string last_status_;
  /// By index.
  std::map<uint32_t, Time> send_times_;
  bool owes_answer_ = false;
  bool is_resending_ = false;
};

/// The new host's end.
class TransferReader {
 public:
  /// `id` is random.
  explicit TransferReader(uint64_t id);
  void restore(const state::TransferReader& state);
  state::TransferReader get_state() const;

  std::optional<wire::PullRequest> poll_request(Time now);
  /// Returns the batches to apply.
  std::vector<wire::TransferBatch> on_chunk(const wire::TransferChunk& chunk, Time now);

  /// Returns a token for the frames that the old host has now.
  uint64_t request_sync();
  /// True once on_chunk() has returned those frames.
  bool is_synced(uint64_t token) const;
  /// Null until the first batch, which has the guest's unsent frames.
  const wire::TransferStatus* get_status() const {
    return state_.has_status() ? &state_.status() : nullptr;
  }
  const MoveTimer& get_timer() const { return timer_; }

 private:
  void release_batch(std::vector<wire::TransferBatch>& batches);

  state::TransferReader state_;
  /// The chunks after the request's next_index.
  std::map<uint32_t, std::string> chunks_;
  MoveTimer timer_;
  bool owes_request_ = false;
};

}  // namespace overlay::protocol
