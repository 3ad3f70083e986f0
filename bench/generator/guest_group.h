#pragma once

#include <chrono>
#include <functional>
#include <vector>

#include "bench/generator/delay_histogram.h"
#include "bench/generator/frame_device.h"

namespace overlay::bench {

struct Guest {
  uint16_t vm_index = 0;
  FrameDevice* device = nullptr;
};

struct WorkloadOptions {
  uint64_t seed = 0;
  uint32_t flow_count = 0;
  uint32_t peer_count = 0;
  /// Frames in flight. No queue on the way is shorter, so any loss is the switch's fault.
  uint32_t window = 0;
  /// Each frame's size is drawn from this list.
  std::vector<uint16_t> frame_sizes;
  /// Each of the `flow_count` is a connection to one of kServiceCount ports, whose requests and
  /// replies alternate. The mirror must keep the IP headers, by which the host recognizes what has
  /// arrived, so the VM is both the client and the server.
  bool has_replies = false;
};

/// The VMs of one thread. They send frames of Zipf-distributed flows and check every byte and the
/// order of the frames that the mirror returns.
class alignas(128) GuestGroup {
 public:
  GuestGroup(std::vector<Guest> guests, const WorkloadOptions& options);

  /// Closed loop: sends a batch if the window has room for it.
  void send_frames();
  /// Open loop: sends toward a total of `due_count` since reset_window(). A frame that finds its
  /// device full is counted in `refused_count`.
  void send_due_frames(uint64_t due_count);
  /// From now on, frame `n` since reset_window() is scheduled for the time `n / fps`. It carries
  /// that time, and its return adds to `delays`.
  void start_timing(double fps);
  /// Sends the frames that are scheduled before `time`, as far as the window has room. The others
  /// follow later, and their delay includes the wait.
  void send_scheduled_frames(std::chrono::nanoseconds time);
  /// `read_time` is needed after start_timing().
  void receive_frames(const std::function<std::chrono::nanoseconds()>& read_time = {});
  /// Gives up on the frames in flight, so that the next frame of each flow is expected.
  void reset_window();

  SharedCounter sent_count;
  SharedCounter refused_count;
  SharedCounter received_count;
  /// Frames that were corrupted, misdelivered, repeated or out of order, or that followed a gap.
  SharedCounter invalid_count;
  /// Since reset_window(). Only the group's thread may use it while that runs.
  DelayHistogram delays;

 private:
  struct Flow {
    uint32_t next_sent_sequence = 0;
    uint32_t next_received_sequence = 0;
    uint16_t guest_index = 0;
    uint16_t peer_index = 0;
  };
  struct ScheduleEntry {
    uint16_t flow_index;
    uint16_t frame_size;
  };

  /// Returns how many of `limit` frames the devices took.
  size_t send_batch(size_t limit);
  bool check_frame(size_t guest_index, wire::Bytes frame, uint32_t time_us);

  std::vector<Guest> guests_;
  uint32_t window_;
  /// The requests of connection `n` are then flow `2n`, and its replies the next one.
  bool has_replies_;
  uint32_t in_flight_count_ = 0;
  uint64_t offered_count_ = 0;
  /// Between two scheduled frames, or 0 before start_timing().
  double interval_us_ = 0;
  std::vector<Flow> flows_;
  std::vector<ScheduleEntry> schedule_;
  size_t schedule_position_ = 0;
  /// A frame's payload is a part of this, selected by its flow and sequence number.
  std::vector<uint8_t> pattern_;
};

}  // namespace overlay::bench
