#include "datapath/transmitter.h"

#include "datapath/peer.h"
#include "wire/message_generation.h"

namespace overlay::datapath {

Transmitter::Transmitter(Context& context, Uplink& uplink)
    : context_(context),
      uplink_(uplink),
      control_buffers_(
          std::make_unique_for_overwrite<uint8_t[]>(kBatchSize * context.get_link_mtu())) {}

void Transmitter::add_control_message(wire::Ipv4Address destination, uint8_t lane,
                                      wire::Format format, wire::ControlMessage message,
                                      FrameOptions options) {
  if (get_control_codec(format) == nullptr) {
    return;
  }
  const EngineConfig& config = context_.config;
  message.build_formats = context_.policy.build_formats;
  message.is_unmanaged = context_.is_unmanaged;
  message.capabilities = wire::kLocalCapabilities | wire::kGenerationBits;
  if (config.shared_state->has_outdated_classifier || !uplink_.accepts_offloaded_packets()) {
    message.capabilities &= ~wire::to_set(wire::Capability::kOffloadedPackets);
  }
  const wire::MutableBytes buffer(&control_buffers_[batch_size_ * context_.get_link_mtu()],
                                  context_.get_link_mtu());
  OutboundPacket& packet = batch_[batch_size_++];
  packet.destination = destination;
  packet.lane = lane;
  packet.format = format;
  packet.is_unleased = false;
  packet.is_control = true;
  packet.traffic_class = config.dscp_classes.get_port_dscp(lane) << 2;
  static constexpr std::array<uint32_t, wire::kMaxTagCount> kTags = {};
  packet.header_size = get_control_codec(format)->encode_header(
      wire::kManagementVni, std::span(kTags).first(options.tag_count), packet.header.data());
  if (options.has_loss_repair && wire::has_sequence_option(format) &&
      config.codecs[format] != nullptr) {
    packet.header_size = wire::append_sequence_option(packet.header.data(), packet.header_size);
  }

  size_t size = wire::encode_control_frame(message, config.address, destination,
                                           config.control_keys.front(), buffer);
  if (message.probe_size != 0 && !wire::is_reply(message.type)) {
    const size_t padded_size = message.probe_size - wire::kOuterHeaderSize - packet.header_size;
    std::fill(&buffer[size], &buffer[padded_size], 0);
    size = padded_size;
  }
  packet.body = buffer.first(size);
  ++context_.counters[kControlSent];
  flush_if_full();
}

void Transmitter::add_reply_sweep(wire::Ipv4Address destination, wire::ControlMessage reply) {
  for (size_t count = 0; count < wire::kLaneCount; ++count) {
    add_reply(destination, reply);
    reply.reply_lane = (reply.reply_lane + 1) % wire::kLaneCount;
  }
}

void Transmitter::flush() {
  if (batch_size_ != 0) {
    context_.counters[kDropUplink] += uplink_.send(std::span(batch_).first(batch_size_));
    context_.is_uplink_stalled = uplink_.is_stalled();
    batch_size_ = 0;
    // Read after the send, so that no frame is younger than its lane's last-sent time.
    context_.update_time();
    for (Peer* peer : notified_peers_) {
      peer->on_batch_sent();
    }
    notified_peers_.clear();
  }
  for (HeldFrame* frame : sent_frames_) {
    context_.hold_pool.free(frame);
  }
  sent_frames_.clear();
  context_.sent_packets.expire_packets(context_.now);
}

}  // namespace overlay::datapath
