// A frame is: fields, zeros, capabilities, payload, signature. The signature covers everything
// before it. The types that have only a payload omit the zeros.
#include "wire/control_message.h"

#include <sodium.h>

#include <algorithm>
#include <stdexcept>

#include "wire/inner_frame.h"

namespace overlay::wire {
namespace {

constexpr uint16_t kControlEtherType = 0x88B5;
constexpr uint8_t kControlVersion = 1;
// Locally administered prefix. The host's underlay address fills the other four bytes.
constexpr MacAddress kHostMacPrefix = MacAddress{0x024F} << 32;
constexpr size_t kVersionOffset = kEthernetHeaderSize;
constexpr size_t kTypeOffset = kVersionOffset + 1;
constexpr size_t kBuildFormatsOffset = kTypeOffset + 8;
/// Always set in the mask of build formats. Release 0.4.0 requires it.
constexpr uint8_t kHasExtensionFlag = 0x80;
/// The capabilities and the payload's size.
constexpr size_t kExtensionHeaderSize = sizeof(CapabilitySet) + sizeof(uint16_t);
constexpr size_t kSignatureSize = 16;
constexpr size_t kZeroCount = 16;

using Signature = std::array<uint8_t, kSignatureSize>;

/// Calls `visit` on each field after the type, in wire order.
template <typename Message, typename Visitor>
void visit_fields(Message& message, Visitor visit) {
  visit(message.format);
  visit(message.lane);
  visit(message.reply_format);
  visit(message.reply_lane);
  visit(message.worker);
  visit(message.is_granted);
  visit(message.is_unmanaged);
  visit(message.build_formats);
  visit(message.offered_formats);
  visit(message.open_formats);
  visit(message.max_tag_count);
  visit(message.probe_size);
  visit(message.incarnation);
  visit(message.nonce);
  visit(message.cookie.incarnation);
  visit(message.cookie.time_ns);
  if (message.type == MessageType::kLeaseReply) {
    for (auto& digest : message.lane_digests) {
      visit(digest);
    }
  } else if (message.type == MessageType::kMarker) {
    visit(message.unused_marker_byte);
  } else if (message.type == MessageType::kMarkerReply) {
    visit(message.unused_marker_byte);
    visit(message.lane_digests[message.lane % kLaneCount]);
  } else if (message.type == MessageType::kReceiptRequest) {
    visit(message.receipt_digest);
  } else if (message.type == MessageType::kReceiptReply) {
    visit(message.receipt_digest);
    visit(message.uptime_ns);
    auto receipt_count = static_cast<uint8_t>(message.receipts.size());
    visit(receipt_count);
    for (auto& receipt : message.receipts) {
      visit(receipt);
    }
  }
}

size_t get_fields_end(const ControlMessage& message) {
  size_t size = kTypeOffset + 1;
  visit_fields(message, [&](const auto& field) { size += sizeof(field); });
  return size;
}

/// Keyed BLAKE2b. The signed bytes include the MAC addresses, and so both hosts' addresses.
Signature compute_signature(Bytes signed_bytes, const ControlKey& key) {
  Signature signature;
  crypto_generichash(signature.data(), signature.size(), signed_bytes.data(), signed_bytes.size(),
                     key.data(), key.size());
  return signature;
}

/// Signs the first `size` bytes of `frame` and returns the size with the signature.
size_t append_signature(MutableBytes frame, size_t size, const ControlKey& key) {
  std::ranges::copy(compute_signature(frame.first(size), key), &frame[size]);
  return size + kSignatureSize;
}

size_t get_extension_offset(MessageType type, size_t fields_end) {
  return fields_end + (is_payload_type(type) ? 0 : kZeroCount);
}

}  // namespace

size_t encode_control_frame(const ControlMessage& message, Ipv4Address source,
                            Ipv4Address destination, const ControlKey& key, MutableBytes output) {
  store_mac(&output[0], kHostMacPrefix | destination);
  store_mac(&output[6], kHostMacPrefix | source);
  store_big_endian(&output[12], kControlEtherType);
  output[kVersionOffset] = kControlVersion;
  output[kTypeOffset] = static_cast<uint8_t>(message.type);
  size_t size = kTypeOffset + 1;
  visit_fields(message, [&](const auto& field) {
    store_big_endian(&output[size], field);
    size += sizeof(field);
  });
  output[kBuildFormatsOffset] |= kHasExtensionFlag;
  if (message.payload.size() > kMaxPayloadSize || get_extension_offset(message.type, size) +
                                                          kExtensionHeaderSize +
                                                          message.payload.size() + kSignatureSize >
                                                      output.size()) {
    throw std::length_error("a control message's payload does not fit its frame");
  }
  if (!is_payload_type(message.type)) {
    std::fill_n(&output[size], kZeroCount, 0);
    size += kZeroCount;
  }
  store_big_endian(&output[size], message.capabilities);
  store_big_endian<uint16_t>(&output[size + sizeof(CapabilitySet)], message.payload.size());
  size += kExtensionHeaderSize;
  std::ranges::copy(message.payload, &output[size]);
  return append_signature(output, size + message.payload.size(), key);
}

std::optional<MessageType> peek_message_type(Bytes frame) {
  if (frame.size() <= kTypeOffset || load_big_endian<uint16_t>(&frame[12]) != kControlEtherType ||
      frame[kVersionOffset] != kControlVersion) {
    return std::nullopt;
  }
  const auto type = static_cast<MessageType>(frame[kTypeOffset]);
  const bool is_known = type <= MessageType::kMarkerReply || type == MessageType::kStageNotice ||
                        type == MessageType::kReceiptRequest ||
                        type == MessageType::kReceiptReply || is_payload_type(type);
  return is_known ? std::optional(type) : std::nullopt;
}

std::optional<ControlMessage> decode_control_frame(Bytes frame, Ipv4Address source,
                                                   Ipv4Address destination,
                                                   std::span<const ControlKey> keys) {
  const std::optional<MessageType> type = peek_message_type(frame);
  if (!type) {
    return std::nullopt;
  }
  ControlMessage message{.type = *type};
  if (*type == MessageType::kReceiptReply) {
    const size_t count_offset = get_fields_end(message) - 1;
    if (frame.size() <= count_offset || frame[count_offset] > kMaxReceiptCount) {
      return std::nullopt;
    }
    message.receipts.resize(frame[count_offset]);
  }
  const size_t extension_offset = get_extension_offset(*type, get_fields_end(message));
  const size_t payload_offset = extension_offset + kExtensionHeaderSize;
  if (frame.size() < payload_offset) {
    return std::nullopt;
  }
  const size_t signed_size = payload_offset + load_big_endian<uint16_t>(&frame[payload_offset - 2]);
  if (frame.size() < signed_size + kSignatureSize ||
      load_mac(&frame[0]) != (kHostMacPrefix | destination) ||
      load_mac(&frame[6]) != (kHostMacPrefix | source)) {
    return std::nullopt;
  }
  const auto is_signer = [&](const ControlKey& key) {
    return crypto_verify_16(compute_signature(frame.first(signed_size), key).data(),
                            &frame[signed_size]) == 0;
  };
  if (std::ranges::none_of(keys, is_signer)) {
    return std::nullopt;
  }

  size_t offset = kTypeOffset + 1;
  visit_fields(message, [&]<typename Field>(Field& field) {
    if constexpr (sizeof(Field) == 1) {
      field = static_cast<Field>(frame[offset]);
    } else {
      field = load_big_endian<Field>(&frame[offset]);
    }
    offset += sizeof(Field);
  });
  message.build_formats &= ~kHasExtensionFlag;
  message.capabilities = load_big_endian<CapabilitySet>(&frame[extension_offset]);
  message.payload.assign(&frame[payload_offset], &frame[signed_size]);
  if (message.payload.size() > kMaxPayloadSize || message.lane >= kLaneCount ||
      message.reply_lane >= kLaneCount || message.worker >= kMaxWorkerCount) {
    return std::nullopt;
  }
  return message;
}

}  // namespace overlay::wire
