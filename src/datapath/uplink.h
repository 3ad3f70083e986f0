#pragma once

#include <array>
#include <functional>
#include <span>

#include "protocol/time.h"
#include "wire/format.h"

namespace overlay::datapath {

/// A UDP datagram whose payload is `header` followed by `body`. It is sent with DF set.
struct OutboundPacket {
  wire::Bytes body;
  wire::Ipv4Address destination;
  /// Index among this worker's lanes. It selects the source port.
  uint8_t lane;
  /// Selects the destination port.
  wire::Format format;
  /// DSCP and ECN.
  uint8_t traffic_class;
  uint8_t header_size;
  /// The tunnel header and the validated inner MAC addresses.
  std::array<uint8_t, 103> header;
  /// A tenant frame for an unmanaged host. It outlives no lease, and nothing would send it again.
  bool is_unleased = false;
  /// It must not share the fate of a larger packet, or a probe would measure that one's size.
  bool is_control = false;
};

/// A UDP datagram for a tunnel port. A checksum other than zero has been verified.
struct InboundPacket {
  wire::Bytes payload;
  wire::Ipv4Address source;
  uint16_t source_port;
  wire::Format format;
  uint8_t ecn;
  /// The outer TTL, or 0 if the uplink does not report it. See is_punt_ttl().
  uint8_t ttl = 0;
};

/// An ICMP error about a datagram that this worker sent. It has not been validated.
struct UplinkError {
  enum class Kind : uint8_t { kPortUnreachable, kTooBig };
  Kind kind;
  wire::Ipv4Address destination;
  uint8_t lane;
  wire::Format format;
  /// As much of the UDP payload as the error quotes.
  wire::Bytes quoted_payload;
  /// For kTooBig, the next hop's MTU, or 0 if the error has none.
  uint16_t mtu = 0;
};

/// One worker's connection to the underlay.
class Uplink {
 public:
  virtual ~Uplink() = default;

  /// Fills `packets` and returns their count. Packets of one format keep their arrival order. They
  /// stay readable until release().
  virtual size_t receive(std::span<InboundPacket> packets) = 0;
  /// True if packets are waiting although the last receive() did not fill its batch, as when it
  /// passed some of them to other workers.
  virtual bool has_backlog() const { return false; }
  /// Follows every receive() that returned a packet.
  virtual void release() = 0;

  /// Sends `packets`, keeping the order within each (destination, lane, format), and returns how
  /// many of them were dropped. Trouble with one destination neither delays nor drops packets for
  /// another.
  virtual size_t send(std::span<const OutboundPacket> packets) = 0;

  /// True while send() is queueing packets because the link is full. To apply backpressure to the
  /// guests, do not poll ports meanwhile, except quiet ones while is_stalled(). Keep treating the
  /// uplink as usual: receive() transmits the queue, and on_readable announces free space.
  virtual bool is_congested() const { return false; }
  /// True if send() has packets for `destination` that it has not given to the kernel yet.
  virtual bool has_queued_packets(wire::Ipv4Address /*destination*/) const {
    return is_congested();
  }
  /// True while a further packet would join a long queue, or that of a link that is down. It could
  /// expire there, so the engine holds tenant frames, and sends only control messages.
  virtual bool is_stalled() const { return false; }
  /// True while is_congested(), and then for as long as the link may need to empty its own ring. A
  /// peer's replies can be late for that reason alone.
  virtual bool is_saturated() const { return false; }

  /// Packets that were given to send() up to this time may have expired in the queue of a full
  /// link.
  virtual protocol::Time get_expired_until() const { return protocol::kDistantPast; }

  /// Returns pending ICMP errors, readable until the next call. Cheap when there are none.
  virtual std::span<const UplinkError> receive_errors() = 0;

  /// Returns a token for all packets that have arrived so far, in any format.
  virtual uint64_t mark_backlog() = 0;
  /// True once receive() has returned every packet that `token` covers. This takes a bounded number
  /// of receive() calls, even under overload.
  virtual bool is_backlog_read(uint64_t token) const = 0;
  /// True if only other workers can advance `token`. The uplink becomes readable once they have, so
  /// the caller need not poll, which would take the CPU from them.
  virtual bool is_waiting_for_workers(uint64_t /*token*/) const { return false; }
  /// Changes whenever the device may have dropped packets because its receive queue was full. It
  /// can take a system call.
  virtual uint64_t get_overflow_count() const { return 0; }
  /// The used fraction of the fullest receive queue, or 0 if unknown. It can take a system call.
  virtual double get_receive_queue_usage() const { return 0; }

  /// False if the uplink could take the payload of a classifier's aggregate for tunnel packets.
  virtual bool accepts_offloaded_packets() const { return true; }
  /// `predicate` tells whether a host may be sending with kernel VXLAN. Only receive() calls it.
  using HostPredicate = std::function<bool(wire::Ipv4Address)>;
  virtual void set_kernel_host_predicate(const HostPredicate& /*predicate*/) {}
};

}  // namespace overlay::datapath
