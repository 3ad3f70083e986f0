#pragma once

#include <random>

#include "lab/check/wire_recorder.h"
#include "lab/fabric/counters.h"
#include "lab/fabric/record.h"
#include "lab/fabric/rule.h"

namespace overlay::fabric {

/// Receives the router's decisions.
class RouterOutput {
 public:
  virtual ~RouterOutput() = default;
  /// The batch to which records for `destination` are appended.
  virtual RecordBatch& get_batch(EndpointIndex destination) = 0;
  /// For each tunnel packet with a path, whatever happens to it next.
  virtual void on_path_selected(const RoutedPacket& packet, uint32_t path_mtu) = 0;
  virtual void on_packet_dropped(const RoutedPacket& packet, check::WireOutcome outcome) = 0;
  virtual void on_rule_matched(const Rule& rule, const RoutedPacket& packet) = 0;
};

enum class Attachment : uint8_t { kTap, kVhostUser };

/// Decides what happens to each frame of one thread's endpoints, and when. It does no I/O.
class Router {
 public:
  Router(const Config& config, uint32_t thread_index, Counters& counters, RouterOutput& output);

  void set_rules(RuleList rules) { rules_ = std::move(rules); }
  void route_frame(EndpointIndex source, Attachment attachment, wire::Bytes frame, int64_t now_ns);

 private:
  /// One direction between two endpoints.
  struct Pair {
    /// Flow hashes, modulo the set's size, whose last tenant packet had each format. A source port
    /// does not identify a lane, which may change both at once.
    std::array<std::bitset<wire::kLaneCount * wire::kMaxWorkerCount>, wire::kFormatCount> lanes;
    /// The due time of the last packet in each queue: see get_queue_index(). No packet is due
    /// before its predecessor, which keeps a path FIFO when its delay falls.
    std::vector<int64_t> last_due_ns;
  };

  Pair& get_pair(const RoutedPacket& packet);
  uint32_t select_path(const ParsedPacket& packet) const;
  RuleEffect apply_rules(const RoutedPacket& packet);
  void forward_packet(RoutedPacket& packet, int64_t now_ns);
  void schedule_packet(const RoutedPacket& packet, const RuleEffect& effect, RecordHeader header);
  void send_icmp_error(const RoutedPacket& cause, wire::Bytes error, int64_t now_ns);
  void append_frame(EndpointIndex source, const RecordHeader& header, wire::Bytes frame);

  const Config& config_;
  Counters& counters_;
  RouterOutput& output_;
  RuleList rules_;
  absl::flat_hash_map<uint32_t, Pair> pairs_;
  std::mt19937_64 random_;
};

}  // namespace overlay::fabric
