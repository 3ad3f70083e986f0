#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <vector>

#include "common/file_descriptor.h"
#include "datapath/port.h"
#include "datapath/uplink.h"
#include "io/mapping.h"
#include "io/state.pb.h"
#include "io/udp/arrival_order.h"
#include "io/udp/share_filter.h"
#include "io/udp/unfinished_packets.h"

namespace overlay::io::udp {

/// Reads one tunnel port's socket in batches, and splits datagrams that GRO has coalesced.
class Receiver {
 public:
  Receiver(common::FileDescriptor socket, wire::Format format,
           std::optional<ShareFilter> share_filter = std::nullopt);
  Receiver(const Receiver&) = delete;
  Receiver& operator=(const Receiver&) = delete;

  /// Call before the first packet is received or imported.
  void join_arrival_order(std::shared_ptr<ArrivalOrder> order, uint32_t worker_index);

  /// The framing of the messages from lane ports and from other ports. Both start as kRun.
  void set_framing(Framing lane_framing, Framing kernel_framing) {
    lane_framing_ = lane_framing;
    kernel_framing_ = kernel_framing;
  }

  /// For the VXLAN socket of a virtual link. See datapath::Uplink.
  void set_kernel_host_predicate(const datapath::Uplink::HostPredicate& predicate) {
    is_kernel_host_ = predicate;
  }

  /// Call it once the socket's SO_REUSEPORT group is complete.
  void start_filter();
  /// Call it at the freeze of a handover.
  void suspend_filter() const;

  /// The packets stay readable until the next call. Returns 0, with buffered packets, while another
  /// worker has earlier ones in the ArrivalOrder.
  size_t receive(std::span<datapath::InboundPacket> packets);
  /// For a socket without GRO: reads no more than `packets` takes, so that none stays buffered.
  size_t receive_unbuffered(std::span<datapath::InboundPacket> packets);
  /// The packets that receive() has returned are delivered.
  void release_packets();
  /// True if packets have been read from the socket but not yet returned.
  bool has_buffered_packets() const { return next_message_ < messages_.size(); }

  uint32_t mark_backlog();
  bool is_backlog_read(uint32_t token) const {
    return static_cast<int32_t>(position_ - token) >= 0;
  }

  /// Appends the buffered packets to `position`.
  void export_buffered_packets(state::UdpPosition& position) const;
  /// Takes this format's packets from `position`, which must outlive their reception.
  void import_buffered_packets(const state::UdpPosition& position);

  const common::FileDescriptor& get_socket() const { return socket_; }
  uint64_t get_overflow_count() const;
  uint64_t get_over_share_count() const;
  /// As a fraction of what a sole network may queue.
  double get_queue_usage() const;

 private:
  /// A full batch tells the worker that more is waiting, so that it reads again between ports.
  static constexpr size_t kMessageCount = datapath::kBatchSize;
  static constexpr size_t kBufferSize = (size_t{64} << 10) + 2048 + 64;  // Staggers cache sets.

  /// What remains of a datagram or of a run of coalesced datagrams.
  struct Message {
    datapath::InboundPacket packet;
    size_t segment_size;
  };

  struct Slot {
    iovec vector;
    sockaddr_in source;
    alignas(cmsghdr) std::array<char, 3 * CMSG_SPACE(sizeof(int))> control;
  };

  void read_socket(size_t max_count);
  Framing get_framing(const datapath::InboundPacket& packet) const;
  /// Applies finish_packets() to the messages that read_socket() has just read.
  void finish_messages();
  /// Credits `messages_`, and returns their cost.
  int32_t credit_messages();
  size_t take_packets(std::span<datapath::InboundPacket> packets);
  /// `is_oldest` if every earlier packet of this receiver is delivered.
  bool is_in_arrival_order(wire::Bytes payload, bool is_oldest);
  Message parse_message(mmsghdr& header) const;
  uint32_t get_memory_statistic(int index) const;

  common::FileDescriptor socket_;
  wire::Format format_;
  std::optional<ShareFilter> share_filter_;
  datapath::Uplink::HostPredicate is_kernel_host_;
  Framing lane_framing_ = Framing::kRun;
  Framing kernel_framing_ = Framing::kRun;
  Mapping buffers_ = map_private_memory(kMessageCount * kBufferSize);
  std::array<Slot, kMessageCount> slots_;
  std::array<mmsghdr, kMessageCount> headers_;
  std::vector<Message> messages_;
  /// The payloads of the messages that were inner aggregates.
  std::vector<std::vector<uint8_t>> split_aggregates_;
  size_t next_message_ = 0;
  /// Null unless this is one of several VXLAN receivers of a host that can be adopted.
  std::shared_ptr<ArrivalOrder> arrival_order_;
  uint32_t worker_index_ = 0;

  // Backlog positions count the socket memory of datagrams, in 256-byte units and modulo 2^32.
  // Reading underestimates it, so a token is never reached early.
  /// Covers the packets that receive() has returned.
  uint32_t position_ = 0;
  /// Also covers the buffered packets.
  uint32_t read_position_ = 0;
  /// The greatest token, or `read_position_` if that is greater.
  uint32_t marked_position_ = 0;
};

}  // namespace overlay::io::udp
