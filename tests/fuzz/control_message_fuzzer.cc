// The input is decoded as it is, and again as the fields of a correctly signed message.
#include <sodium.h>

#include <algorithm>
#include <vector>

#include "tests/fuzz/check.h"
#include "wire/control_message.h"

namespace overlay::wire {
namespace {

constexpr Ipv4Address kSource = 0xC0000201;
constexpr Ipv4Address kDestination = 0xC0000202;
constexpr ControlKey kKey = {1};
/// The Ethernet header, the version and the type.
constexpr size_t kPrefixSize = 16;
constexpr size_t kSignatureSize = 16;

std::vector<uint8_t> encode_message(const ControlMessage& message) {
  std::vector<uint8_t> frame(kMaxControlFrameSize);
  frame.resize(encode_control_frame(message, kSource, kDestination, kKey, frame));
  return frame;
}

std::optional<ControlMessage> decode_message(Bytes frame) {
  return decode_control_frame(frame, kSource, kDestination, {&kKey, 1});
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FUZZ_CHECK(!decode_message({data, size}));
  if (size == 0 || data[0] > static_cast<uint8_t>(MessageType::kStageNotice)) {
    return 0;
  }
  std::vector<uint8_t> frame = encode_message({.type = static_cast<MessageType>(data[0])});
  const size_t signed_size = frame.size() - kSignatureSize;
  std::copy_n(data + 1, std::min(size - 1, signed_size - kPrefixSize), &frame[kPrefixSize]);
  crypto_generichash(&frame[signed_size], kSignatureSize, frame.data(), signed_size, kKey.data(),
                     kKey.size());
  if (const std::optional<ControlMessage> message = decode_message(frame)) {
    FUZZ_CHECK(message->lane < kLaneCount && message->reply_lane < kLaneCount);
    FUZZ_CHECK(message->worker < kMaxWorkerCount);
    const std::vector<uint8_t> canonical = encode_message(*message);
    FUZZ_CHECK(encode_message(decode_message(canonical).value_or(ControlMessage{})) == canonical);
  }
  return 0;
}

}  // namespace overlay::wire
