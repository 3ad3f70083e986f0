// The form in which routed frames pass between threads and machines: a header and a frame, packed
// into batches without alignment.
#pragma once

#include <memory>

#include "lab/fabric/config.h"

namespace overlay::fabric {

enum class RecordKind : uint16_t {
  kTunnel,
  /// A duplicate, replay or forgery of a tunnel packet.
  kTunnelCopy,
  /// An ICMP error about a tunnel packet.
  kTunnelError,
  /// Never goes to the vhost-user attachment of an endpoint that has a TAP device.
  kOther,
  /// An ARP reply, for the attachment that asked.
  kTapArpReply,
  kVhostUserArpReply,
};

struct RecordHeader {
  /// When the frame leaves its path. On a machine link it includes the sender's clock offset.
  int64_t due_ns = 0;
  EndpointIndex destination = 0;
  RecordKind kind = RecordKind::kOther;
  uint16_t frame_size = 0;
};

using RecordBatch = std::vector<uint8_t>;

/// Returns the copy of `frame` in `batch`.
inline wire::MutableBytes append_record(RecordBatch& batch, RecordHeader header,
                                        wire::Bytes frame) {
  header.frame_size = frame.size();
  const auto* header_bytes = reinterpret_cast<const uint8_t*>(&header);
  batch.insert(batch.end(), header_bytes, header_bytes + sizeof(header));
  batch.insert(batch.end(), frame.begin(), frame.end());
  return std::span(batch).last(frame.size());
}

class RecordView {
 public:
  explicit RecordView(const uint8_t* data) : data_(data) {
    std::memcpy(&header_, data, sizeof(header_));
  }

  const RecordHeader& get_header() const { return header_; }
  wire::Bytes get_frame() const { return {data_ + sizeof(header_), header_.frame_size}; }
  wire::Bytes get_bytes() const { return {data_, sizeof(header_) + header_.frame_size}; }

 private:
  const uint8_t* data_;
  RecordHeader header_;
};

/// `records` holds only whole records.
template <typename Visitor>
void visit_records(wire::Bytes records, Visitor visit) {
  while (!records.empty()) {
    const RecordView record(records.data());
    visit(record);
    records = records.subspan(record.get_bytes().size());
  }
}

/// Points to a record and keeps its batch alive.
using RecordPointer = std::shared_ptr<const uint8_t>;

}  // namespace overlay::fabric
