#include "daemon/witness_check.h"

#include <spdlog/spdlog.h>

#include "protocol/witness.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr protocol::Duration kRequestInterval = 25ms;
/// A witness may be outdated itself, so after the first confirmation the others get this long.
constexpr protocol::Duration kConfirmationDelay = 300ms;

}  // namespace

WitnessCheck::WitnessCheck(const DataPlane::Dependencies& dependencies, const TableSet& tables,
                           EventLoop& loop, Task on_confirmed)
    : dependencies_(dependencies),
      witness_list_(tables.get_witness_list()),
      revision_(tables.get_revision()),
      uplinks_(io::create_uplinks(dependencies.config.uplink)),
      error_(fmt::format("waiting for a controller, or for a witness to confirm table revision {}",
                         revision_)),
      request_timer_(loop, [this] { send_requests(); }),
      poll_timer_(loop, [this] { poll_uplinks(); }),
      confirmation_timer_(loop, std::move(on_confirmed)) {
  spdlog::info("{}", error_);
  for (const schema::Witness& witness : witness_list_.witnesses()) {
    pending_witnesses_.insert(witness.address());
  }
  pending_witnesses_.erase(dependencies.config.uplink.address);
  for (const auto& uplink : uplinks_) {
    uplink->start(loop.get_poller(), {.on_readable = [this] { poll_timer_.start({}); }});
  }
  request_timer_.start({});
}

WitnessCheck::~WitnessCheck() { release_uplinks(); }

std::vector<std::unique_ptr<io::Uplink>> WitnessCheck::release_uplinks() {
  for (const auto& uplink : uplinks_) {
    uplink->stop();
  }
  return std::exchange(uplinks_, {});
}

// Each round takes another lane in every format, so that no single dead path blocks the check.
void WitnessCheck::send_requests() {
  const uint8_t lane = next_lane_++ % wire::kLaneCount;
  for (const wire::Ipv4Address witness : pending_witnesses_) {
    for (const wire::Format format : wire::kFormats) {
      if (dependencies_.codecs[format] != nullptr) {
        send_message(*uplinks_.front(), witness,
                     {.type = wire::MessageType::kMarker,
                      .format = format,
                      .lane = lane,
                      .reply_format = format,
                      .reply_lane = lane,
                      .is_granted = true,
                      .incarnation = incarnation_});
      }
    }
  }
  request_timer_.start(kRequestInterval);
  poll_timer_.start({});
}

void WitnessCheck::send_message(io::Uplink& uplink, wire::Ipv4Address destination,
                                wire::ControlMessage message) const {
  const io::UplinkConfig& config = dependencies_.config.uplink;
  message.build_formats = config.formats;
  std::array<uint8_t, wire::kMaxControlFrameSize> frame;
  const size_t size = wire::encode_control_frame(message, config.address, destination,
                                                 dependencies_.control_keys.front(), frame);
  datapath::OutboundPacket packet = {.body = std::span(frame).first(size),
                                     .destination = destination,
                                     .lane = message.lane,
                                     .format = message.format};
  packet.header_size = dependencies_.codecs[message.format]->encode_header(wire::kManagementVni, {},
                                                                           packet.header.data());
  uplink.send({&packet, 1});
}

// Also after the check has failed: a packet left in a socket would outlive its lifetime.
void WitnessCheck::poll_uplinks() {
  for (const auto& uplink : uplinks_) {
    std::array<datapath::InboundPacket, datapath::kBatchSize> packets;
    uplink->disable_notifications();
    const size_t packet_count = uplink->receive(packets);
    uplink->receive_errors();
    for (const datapath::InboundPacket& packet : std::span(packets).first(packet_count)) {
      handle_packet(*uplink, packet);
    }
    if (packet_count != 0) {
      uplink->release();
    }
    if (!uplink->enable_notifications()) {
      poll_timer_.start({});
    }
  }
}

void WitnessCheck::handle_packet(io::Uplink& uplink, const datapath::InboundPacket& packet) {
  const wire::Codec* codec = dependencies_.codecs[packet.format];
  wire::TunnelHeader header;
  if (is_outdated_ || codec == nullptr ||
      codec->decode_header(packet.payload, header) != wire::DecodeResult::kOk ||
      !header.is_control) {
    return;
  }
  std::optional<wire::ControlMessage> message = wire::decode_control_frame(
      header.frame, packet.source, dependencies_.config.uplink.address, dependencies_.control_keys);
  if (!message || message->format != packet.format) {
    return;
  }
  if (protocol::is_witness_request(*message)) {
    message->type = wire::MessageType::kMarkerReply;
    protocol::set_required_revision(witness_list_, packet.source, *message);
    send_message(uplink, packet.source, *message);
  } else if (message->type == wire::MessageType::kMarkerReply &&
             message->incarnation == incarnation_) {
    handle_answer(packet.source, protocol::get_required_revision(*message));
  }
}

// A witness of a release without this check confirms, or a mixed fleet could not start.
void WitnessCheck::handle_answer(wire::Ipv4Address source,
                                 std::optional<uint64_t> required_revision) {
  if (required_revision == protocol::kUnknownRevision) {
    return;
  }
  if (required_revision > revision_) {
    is_outdated_ = true;
    request_timer_.cancel();
    confirmation_timer_.cancel();
    error_ = fmt::format(
        "waiting for a controller: the saved tables have revision {}, and witness {} requires {}",
        revision_, common::format_ipv4(source), *required_revision);
    spdlog::warn("{}", error_);
    return;
  }
  pending_witnesses_.erase(source);
  if (pending_witnesses_.empty()) {
    confirmation_timer_.start({});
  } else if (!confirmation_timer_.is_pending()) {
    confirmation_timer_.start(kConfirmationDelay);
  }
}

}  // namespace overlay::daemon
