#include "datapath/compat/frame_hashes.h"

#include "wire/frame_digest.h"

namespace overlay::datapath::compat {

void record_frame_hashes(protocol::InboundWorker& worker, wire::Ipv4Address peer,
                         uint16_t port_offset, protocol::PathId path, wire::Bytes frame,
                         size_t outer_size, CrashLog* crash_log, protocol::Time now) {
  worker.paths.on_hashed_frame(path, wire::identify_frame(frame), now);
  if (outer_size > protocol::kBasePathMtu) {
    const uint64_t hash = wire::hash_large_frame(frame.data(), outer_size);
    worker.large_frame_hashes.add(protocol::get_port_index(path), hash);
    if (crash_log != nullptr) {
      crash_log->large_frame_hashes.append({now, hash, peer, port_offset});
    }
  }
}

bool is_last_frame(const SentPacket& packet, const paths::LastFrame& report) {
  return packet.has_body() && wire::get_fingerprint(packet.get_bytes()) == report.fingerprint() &&
         wire::identify_frame(packet.get_bytes()).hash == report.hash();
}

const SentPacket* find_digest_end(const SentRing& ring, const paths::LastFrame& report,
                                  uint32_t sum, protocol::Time last_delivery) {
  for (const SentPacket* packet = ring.head; packet != nullptr && packet->sent_at <= last_delivery;
       packet = packet->next) {
    sum -= wire::identify_frame(packet->get_bytes()).hash;
    if (sum == 0 && is_last_frame(*packet, report)) {
      return packet;
    }
  }
  return nullptr;
}

std::vector<state::SizeLoss> list_uncopied_large_frames(const state::Peer& saved) {
  std::vector<state::SizeLoss> losses;
  for (const state::HeaderLog& log : saved.header_logs()) {
    int64_t copied_since = INT64_MAX;
    for (const state::SentRing& ring : saved.delivery_tracker().rings()) {
      if (ring.path() == log.path() && !ring.frames().empty()) {
        copied_since = ring.frames(0).frame().enqueued_at();
      }
    }
    for (const state::HeaderRecord& record : log.records()) {
      if (record.sent_at() < copied_since) {
        state::SizeLoss& loss = losses.emplace_back();
        loss.set_path(log.path());
        *loss.mutable_record() = record;
      }
    }
  }
  return losses;
}

}  // namespace overlay::datapath::compat
