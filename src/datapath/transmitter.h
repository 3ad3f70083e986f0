#pragma once

#include <vector>

#include "datapath/context.h"

namespace overlay::datapath {

class Peer;

/// Collects outbound packets into batches for the uplink. Frames and control messages share one
/// batch, so they leave in the order in which they were added.
class Transmitter {
 public:
  Transmitter(Context& context, Uplink& uplink);

  /// `frame.bytes` must stay readable until flush(). Returns the packet's tunnel header. Call
  /// flush_if_full() next.
  [[gnu::always_inline]] wire::MutableBytes add_frame(wire::Ipv4Address destination, uint8_t lane,
                                                      wire::Format format,
                                                      const PrebuiltHeader& header,
                                                      const ValidatedFrame& frame, uint8_t ecn,
                                                      bool is_unleased) {
    OutboundPacket& packet = batch_[batch_size_++];
    const size_t header_size = header.size;
    ++context_.counters[get_format_counter(kSentVxlan, format)];
    packet.traffic_class = context_.config.dscp_classes.get_port_dscp(lane) << 2 | ecn;
    packet.body = frame.bytes.subspan(ValidatedFrame::kAddressesSize);
    packet.destination = destination;
    packet.lane = lane;
    packet.format = format;
    packet.is_unleased = is_unleased;
    packet.is_control = false;
    packet.header_size = header_size + ValidatedFrame::kAddressesSize;
    constexpr size_t kUsualSize = 32;
    std::memcpy(packet.header.data(), header.bytes.data(), kUsualSize);
    if (header_size > kUsualSize) [[unlikely]] {
      std::memcpy(packet.header.data(), header.bytes.data(), header.bytes.size());
    }
    frame.copy_addresses(&packet.header[header_size]);
    return {packet.header.data(), header_size};
  }

  void flush_if_full() {
    if (batch_size_ == batch_.size()) {
      flush();
    }
  }

  /// Calls peer.on_batch_sent() after the batch has been sent.
  void notify_after_flush(Peer& peer) { notified_peers_.push_back(&peer); }
  void free_after_flush(HeldFrame* frame) { sent_frames_.push_back(frame); }

  /// Signs and adds a control message, padded to message.probe_size if it is a request.
  void add_control_message(wire::Ipv4Address destination, uint8_t lane, wire::Format format,
                           wire::ControlMessage message, FrameOptions options = {});
  /// The same for a request whose answer proves that the path carries frames. It has their options,
  /// so that it fails wherever they would.
  void add_path_test(wire::Ipv4Address destination, uint8_t lane, wire::Format format,
                     wire::ControlMessage message) {
    add_control_message(destination, lane, format, std::move(message),
                        context_.option_usage.get_largest_options());
  }

  /// Adds a reply on the path that its request asked for.
  void add_reply(wire::Ipv4Address destination, const wire::ControlMessage& reply) {
    add_control_message(destination, reply.reply_lane, reply.reply_format, reply);
  }
  /// Sends `reply` from every source port, beginning with the one that it names.
  void add_reply_sweep(wire::Ipv4Address destination, wire::ControlMessage reply);
  /// The probe for an unmanaged host only has to reach the Geneve port, so a build without that
  /// codec sends it as VXLAN.
  const wire::Codec* get_control_codec(wire::Format format) const {
    const wire::CodecTable& codecs = context_.config.codecs;
    return codecs[format] != nullptr ? codecs[format] : codecs[wire::kOldFormat];
  }

  void flush();

 private:
  Context& context_;
  Uplink& uplink_;
  size_t batch_size_ = 0;
  std::array<OutboundPacket, kBatchSize> batch_;
  std::vector<Peer*> notified_peers_;
  std::vector<HeldFrame*> sent_frames_;
  /// One buffer per batch entry, large enough for a probe.
  std::unique_ptr<uint8_t[]> control_buffers_;
};

}  // namespace overlay::datapath
