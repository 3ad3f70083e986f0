// The reliable, ordered stream of records from a moved VM's old host to its new one. The new host
// pulls, so only it has a timer. A record arrives at most once, also if either host restarts.
#pragma once

#include <optional>
#include <vector>

#include "protocol/move_state.pb.h"
#include "protocol/move_timer.h"
#include "wire/move_message.h"

namespace overlay::protocol {

/// The old host's end.
class TransferLog {
 public:
  /// `id` is not 0, and differs for each log of a host.
  explicit TransferLog(uint64_t id) { state_.set_id(id); }
  explicit TransferLog(state::TransferLog state);

  /// Returns true if `request` is a reader's first. If it also begins a session, the last one's
  /// unacknowledged chunks are lost.
  bool on_pull(const wire::PullRequest& request);
  void append_record(wire::TransferRecord record);
  /// Puts `record` before all that have not been sent.
  void prepend_record(wire::TransferRecord record);
  /// Returns the new chunks that the window permits. After a pull, it adds those that have been
  /// unacknowledged for `resend_interval`, and returns at least one.
  std::vector<wire::TransferChunk> poll_chunks(Duration resend_interval, Time now);

  std::optional<uint64_t> get_session() const;
  uint64_t get_reader_id() const { return state_.reader_id(); }
  size_t get_unsent_size() const { return unsent_size_; }
  const state::TransferLog& get_state() const { return state_; }

 private:
  void fill_window();

  state::TransferLog state_;
  size_t unsent_size_ = 0;
  std::optional<uint64_t> unanswered_session_;
};

/// The new host's end.
class TransferReader {
 public:
  /// `id` is random. `position` is the last one that was recorded, if any.
  TransferReader(uint64_t id, const std::optional<state::TransferPosition>& position,
                 MoveTimer timer);
  TransferReader(state::TransferReader state, MoveTimer timer)
      : state_(std::move(state)), timer_(timer) {}

  std::optional<wire::PullRequest> poll_request(Time now);
  /// Returns the records that `chunk` completes. Record the position before acting on them.
  std::vector<wire::TransferRecord> on_chunk(const wire::TransferChunk& chunk);

  /// True once the guest's unsent frames have all been returned.
  bool has_drains() const { return state_.has_drains(); }
  /// The lanes on which the old host has no frame for `destination` left.
  wire::LaneSet get_drained_lanes(wire::MacAddress destination) const;
  const state::TransferPosition& get_position() const { return state_.position(); }
  const MoveTimer& get_timer() const { return timer_; }
  const state::TransferReader& get_state() const { return state_; }

 private:
  void apply_drains(const wire::TransferRecord::Drains& drains);

  state::TransferReader state_;
  MoveTimer timer_;
  bool owes_request_ = false;
};

}  // namespace overlay::protocol
