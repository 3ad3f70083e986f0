// RepairReceiver's part of a handover, also of one from release 0.4.0.
#include "datapath/transport/repair_receiver.h"

namespace overlay::datapath {

void RepairReceiver::start_reading_reserved_bits() {
  // An adopted host asked for no numbers in VXLAN, whose reserved bits its classifier overwrites.
  reserved_bits_.start_reading(
      context_.config.shares_kernel_port ? wire::to_set(wire::kGeneve) : wire::kAllFormats,
      context_.now);
  inspects_all_frames_ = true;
}

void RepairReceiver::save(state::Engine& saved) const {
  saved.set_ignores_reserved_bits(!reserved_bits_.is_active());
  for (const auto& [key, open] : gaps_) {
    state::HeldPacket path;
    path.set_source(key.source);
    path.set_source_port(key.source_port);
    path.set_format(key.format);
    open.gap.save(path, saved);
  }
}

void RepairReceiver::restore(const state::Engine& saved) {
  if (!saved.ignores_reserved_bits()) {
    start_reading_reserved_bits();
  }
  for (const state::RetransmittedFrame& frame : saved.retransmitted_frames()) {
    reserved_bits_.add_repeated_frame(frame.source(), frame.source_port(), frame.number(),
                                      frame.hash());
  }
  for (const state::HeldPacket& held : saved.reordered_packets()) {
    protocol::check_state(wire::is_lane_port(held.source_port()), "reordered packet");
    const PathKey key = {held.source(), static_cast<uint16_t>(held.source_port()),
                         protocol::read_format(held.format())};
    const wire::Bytes payload(reinterpret_cast<const uint8_t*>(held.payload().data()),
                              held.payload().size());
    const wire::Codec* codec = context_.config.codecs[key.format];
    wire::TunnelHeader header;
    // A format that the build lacks is closed, so only its markers can be held.
    if (codec == nullptr || codec->decode_header(payload, header) != wire::DecodeResult::kOk) {
      continue;
    }
    OpenGap* open = find_gap(key);
    if (open == nullptr) {
      open = &open_gap(key);
      // Release 0.4.0 saves each packet's own number instead of the next one.
      const uint32_t next_number =
          held.has_next_number()
              ? held.next_number()
              : held.number() + ReservedBitNumbers::kMaxNumber - held.index() / 2;
      open->gap.reset_stream(held.stream_id(), next_number, !held.is_unsynchronized());
    }
    open->gap.restore_packet(held, {.payload = {payload.begin(), payload.end()},
                                    .held_at = protocol::read_time(held.held_at()),
                                    .vni = header.vni,
                                    .ecn = static_cast<uint8_t>(held.ecn())});
  }
  for (auto& [key, open] : gaps_) {
    // Release 0.4.0 releases no packet of a gap before the sender's first end message.
    if (open.gap.is_synchronized()) {
      open.gap.skip_until(open.gap.get_next_number());
    }
  }
}

void RepairReceiver::restore_retransmission(const CrashLog::Retransmission& frame) {
  start_reading_reserved_bits();
  reserved_bits_.add_repeated_frame(frame.peer, frame.source_port, frame.number, frame.hash);
}

}  // namespace overlay::datapath
