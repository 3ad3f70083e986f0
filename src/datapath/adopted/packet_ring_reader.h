#pragma once

#include <array>

#include "datapath/adopted/transmit_admission.h"

namespace overlay::datapath {

/// One worker's position in a PacketRing. The classifier never waits for it, so a reader that
/// falls behind by the ring's size loses those records.
class PacketRingReader {
 public:
  void skip_records(const PacketRing& ring) { position_ = load_shared(ring.end_position); }

  /// Calls `visit` with each new record of the worker with `source_port_base`, and a copy of its
  /// bytes. Returns the size of all new records.
  template <typename Visitor>
  uint64_t read_records(const PacketRing& ring, uint16_t source_port_base, Visitor visit) {
    const uint64_t end_position = load_shared(ring.end_position);
    const uint64_t size = end_position - position_;
    if (size > PacketRing::kSize / 2) {
      // The rest would be overwritten during the read.
      position_ = end_position - PacketRing::kSize / 2;
      while (position_ != end_position && !is_committed(ring)) {
        position_ += PacketRing::kAlignment;
      }
    }
    while (position_ < end_position && is_committed(ring)) {
      order_accesses();
      const PacketRecord record = get_record(ring);
      const size_t byte_count = std::min<size_t>(record.byte_count, buffer_.size());
      const bool is_own = record.source_port_base == source_port_base;
      if (is_own) {
        std::memcpy(buffer_.data(), &get_record(ring) + 1, byte_count);
      }
      order_accesses();
      if (load_shared(ring.end_position) - position_ > PacketRing::kSize) {
        break;
      }
      position_ += PacketRing::get_record_size(byte_count);
      if (is_own) {
        visit(record, wire::Bytes(buffer_).first(byte_count));
      }
    }
    return size;
  }

 private:
  const PacketRecord& get_record(const PacketRing& ring) const {
    return *reinterpret_cast<const PacketRecord*>(&ring.bytes[position_ % PacketRing::kSize]);
  }
  bool is_committed(const PacketRing& ring) const {
    return load_shared(get_record(ring).tag) == (position_ ^ ring.key);
  }

  uint64_t position_ = 0;
  std::array<uint8_t, PacketRing::kMaxByteCount> buffer_;
};

}  // namespace overlay::datapath
