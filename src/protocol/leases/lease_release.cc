#include "protocol/leases/lease_release.h"

namespace overlay::protocol {
namespace {

constexpr size_t kCookieOffset = 6;
constexpr size_t kPayloadSize = kCookieOffset + 16;

}  // namespace

std::vector<uint8_t> ReleaseMessage::encode_payload() const {
  std::vector<uint8_t> payload = {format,      closing_worker, holder_worker, holder_worker_count,
                                  is_released, is_urgent};
  payload.resize(kPayloadSize);
  wire::store_big_endian(&payload[kCookieOffset], cookie.incarnation);
  wire::store_big_endian(&payload[kCookieOffset + 8], static_cast<uint64_t>(cookie.time_ns));
  return payload;
}

std::optional<ReleaseMessage> ReleaseMessage::decode_payload(wire::Bytes payload) {
  if (payload.size() < kPayloadSize || payload[1] >= wire::kMaxWorkerCount ||
      payload[2] >= wire::kMaxWorkerCount || payload[3] > wire::kMaxWorkerCount) {
    return std::nullopt;
  }
  return ReleaseMessage{
      .format = static_cast<wire::Format>(payload[0]),
      .closing_worker = payload[1],
      .holder_worker = payload[2],
      .is_urgent = payload[5] != 0,
      .holder_worker_count = payload[3],
      .is_released = payload[4] != 0,
      .cookie = {.incarnation = wire::load_big_endian<uint64_t>(&payload[kCookieOffset]),
                 .time_ns = static_cast<int64_t>(
                     wire::load_big_endian<uint64_t>(&payload[kCookieOffset + 8]))}};
}

}  // namespace overlay::protocol
