// Makes a lane's packets take one queue of a NIC, so that they keep their order when a flow changes
// between the classifier and overlayd. Linux would select the queue by the sending CPU (XPS) or by
// the socket. Only tc's skbedit action overrides XPS, so each NIC with several queues gets a clsact
// qdisc and an egress filter. One with fq gets a second filter. Bonds and other qdiscs select by
// the hash and the priority, which lane_packets.bpf.cc sets on every uplink.
#pragma once

#include <absl/functional/function_ref.h>

#include <chrono>

#include "bridge/steering.h"

namespace overlay::bridge {

/// The queues that are in use. A link's own attribute has the number that it can have.
uint32_t get_transmit_queue_count(const Link& link);

class TransmitQueues {
 public:
  TransmitQueues(Steering& steering, Netlink& netlink) : steering_(steering), netlink_(netlink) {}

  /// Adds the filters that `device` and those below it need. Returns why that has failed.
  std::optional<std::string> prepare_device(std::span<const Link> links, const Link& device);
  /// Repeats that for all earlier devices, and gives each uplink the lane filter. Returns true if a
  /// result has changed.
  bool verify_devices(std::span<const Link> links);
  bool has_failure() const;
  /// What it has last read from the NIC, if it has examined that.
  std::optional<uint32_t> find_queue_count(int ifindex) const;

 private:
  struct Nic {
    /// Of the filter that this process has added, or 0.
    uint32_t queue_count = 0;
    bool has_orphan_filter = false;
    /// An attempt can delay the NIC's packets, so one that has failed is not repeated before this.
    std::chrono::steady_clock::time_point retry_time;
    std::string error;
  };

  std::optional<std::string> add_filters(std::span<const Link> links, const Link& device);
  std::optional<std::string> add_lane_filter(const Link& link);
  /// These throw std::runtime_error.
  void change_device(const Link& link, absl::FunctionRef<void()> change);
  void add_qdisc(const Link& link);
  void prepare_nic(const Link& link);
  void add_filter(const Link& link, uint32_t queue_count, bool has_fq);

  Steering& steering_;
  Netlink& netlink_;
  common::FileDescriptor lane_program_;
  std::map<int, std::optional<std::string>> results_;
  std::map<int, Nic> nics_;
  std::map<int, uint32_t> queue_counts_;
};

}  // namespace overlay::bridge
