// Passes real test frames through the real Receiver and WireRecorder, with the product replaced by
// a function that each test supplies.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "lab/check/report.h"
#include "lab/traffic/receiver.h"

namespace overlay::check {

inline constexpr Nanoseconds kOrigin = 1000 * kSecond;
inline constexpr Nanoseconds kDuration = 10 * kSecond;
inline constexpr Nanoseconds kLatency = 100 * kMicrosecond;

constexpr Nanoseconds to_time(double seconds) { return kOrigin + seconds * kSecond; }

struct Hop {
  uint32_t source_host;
  uint32_t destination_host;
};

/// A frame, and how the simulated product treats it.
struct Frame {
  const Channel* channel;
  uint32_t sequence;
  Nanoseconds send_time;
  std::vector<uint8_t> bytes;
  uint32_t receiver;
  uint32_t vni;
  Tags tags;
  Format format = kVxlan;
  uint16_t source_port = 61440;
  uint32_t path_mtu = 1600;
  Nanoseconds wire_delay = kLatency / 2;
  Nanoseconds latency = kLatency;
  bool is_skipped = false;
  std::vector<WireOutcome> crossings = {WireOutcome::kDelivered};
  /// The guest's second fragment, which the fabric drops while the first one crosses.
  std::vector<uint8_t> dropped_fragment;
  /// Both default to the channel's codepoint.
  std::optional<wire::Ecn> outer_ecn;
  std::optional<wire::Ecn> arrival_ecn;
  /// The old host of a moving receiver passes the frame on to h2 this long after it was sent.
  std::optional<Nanoseconds> relay_delay;
  /// Another VM's copy of a broadcast is relayed on this hop.
  std::optional<Hop> other_copy_hop;
  /// The sender also repeats the frame in two control messages.
  bool is_segmented = false;
  uint32_t vxlan_flags = 0x08000000;
  int delivery_count = 1;
  /// The MTU of a too-big event for the sender.
  std::optional<uint32_t> signalled_mtu;
  bool is_suspected = false;

  bool is_sent_between(double start_s, double end_s) const {
    return send_time >= to_time(start_s) && send_time < to_time(end_s);
  }
  void drop(std::vector<WireOutcome> new_crossings) {
    crossings = std::move(new_crossings);
    delivery_count = 0;
  }
  void refuse(uint32_t mtu) {
    drop({});
    signalled_mtu = mtu;
  }
};

/// Hosts h0, h1 and h2. VMs a, b and c on them share a network, and x on h1 has b's addresses in
/// another. The stream from a to b has 100 frames/s for 10 s.
class SimulatedRun : public testing::Test {
 protected:
  using Counts = std::map<std::string, uint64_t>;

  SimulatedRun();

  Json& get_stream() { return document_["streams"][0]; }
  void add_record(const std::string& type, double time_s, Json fields = Json::object());
  void add_interval(const std::string& type, double start_s, double end_s,
                    Json fields = Json::object());
  void add_outage(const std::string& host, double start_s, double end_s,
                  const std::string& build = "overlayd");
  /// Runs the traffic, stores the report in report_, and returns the counts that are not zero.
  Counts judge(const std::function<void(Frame&)>& treat_frame = [](Frame&) {});

  Json document_;
  Json report_;
  uint64_t fabric_overflow_count_ = 0;
  Nanoseconds max_link_delay_ = 0;

 private:
  std::string history_;
};

}  // namespace overlay::check
