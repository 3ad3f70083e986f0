#pragma once

#include <deque>
#include <queue>

#include "lab/traffic/guest_port.h"
#include "lab/traffic/plan.h"
#include "lab/traffic/sequence_set.h"

namespace overlay::traffic {

/// Sends each frame of the running VMs' channels when it is due. It is open-loop: a frame that
/// finds the ring full is recorded as skipped, and the schedule goes on. Times are reference time.
class Sender {
 public:
  Sender(const Plan& plan, const ReferenceClock& clock);

  /// The VM sends the frames that are due from `time` on. `port` must live until stop_vm().
  void start_vm(uint32_t vm, uint32_t host, GuestPort& port, Nanoseconds time);
  void stop_vm(uint32_t vm);
  void set_stream_paused(uint32_t stream, bool is_paused);
  void start_schedule(Nanoseconds origin);
  /// No frame that is due after `time` is sent.
  void stop_schedule(Nanoseconds time) { stop_time_ = std::min(stop_time_, time); }

  /// kNever if no frame is left.
  Nanoseconds get_next_due_time() const;
  /// Sends a bounded number of the frames that are due.
  void send_due_frames();

  uint64_t get_sent_count() const { return sent_count_; }
  uint64_t get_skipped_count() const { return skipped_count_; }
  void add_to_record(records::GuestRecord& record) const;

 private:
  struct Transmission {
    SequenceSet sent;
    SequenceSet skipped;
    uint32_t channel;
    uint32_t host;
  };
  struct ChannelState {
    /// Null unless the source VM runs here.
    GuestPort* port = nullptr;
    virtio::NetDriver* driver = nullptr;
    Transmission* transmission = nullptr;
    uint32_t next_burst = 0;
    /// Timers of other generations are stale.
    uint32_t generation = 0;
    Nanoseconds earliest_time = 0;
  };
  struct Timer {
    /// Relative to the origin.
    Nanoseconds due_time;
    uint32_t channel;
    uint32_t generation;
    bool operator>(const Timer& other) const { return due_time > other.due_time; }
  };

  struct Burst {
    const Channel* channel;
    uint32_t first_sequence;
    Nanoseconds due_time;
  };

  void restart_channel(uint32_t channel_index, Nanoseconds time);
  /// Fills due_bursts_, and returns the due time of the last one.
  Nanoseconds collect_due_bursts(Nanoseconds horizon);
  void send_burst(const Burst& burst, Nanoseconds now);
  bool send_frame(const Channel& channel, GuestPort& port, uint32_t sequence, Nanoseconds now);
  void record_lag(Nanoseconds due_time, Nanoseconds lag);

  const Plan& plan_;
  const ReferenceClock& clock_;
  Nanoseconds origin_ = kNever;
  Nanoseconds stop_time_ = kNever;
  std::vector<ChannelState> states_;
  std::vector<bool> paused_streams_;
  std::deque<Transmission> transmissions_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::vector<Burst> due_bursts_;
  std::vector<GuestPort*> unflushed_ports_;
  std::vector<uint32_t> max_lag_us_;
  uint64_t sent_count_ = 0;
  uint64_t skipped_count_ = 0;
};

}  // namespace overlay::traffic
