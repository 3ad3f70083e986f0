#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "wire/bytes.h"

namespace overlay::wire {

struct FormatInfo {
  std::string_view name;
  uint16_t udp_port;
  /// The name in prose.
  std::string_view title;
  uint8_t fixed_header_size;
  /// The bytes before the tags. 0: the format carries no tags.
  uint8_t tag_option_header_size;
  /// The tunnel header of a control message, for builds without the codec.
  uint64_t control_header;
  std::string_view sent_counter_name;
  std::string_view received_counter_name;
};

/// Every tunnel format, oldest first. A build speaks the last two. Each has its codec in
/// NAME.cc, and the build system reads the names from these rows.
inline constexpr auto kFormatHistory = std::to_array<FormatInfo>({
    {"vxlan", 4789, "VXLAN", 8, 0, 0x08000000'FFFFFF00, "sent_vxlan", "received_vxlan"},
    {"geneve", 6081, "Geneve", 8, 4, 0x00006558'FFFFFF00, "sent_geneve", "received_geneve"},
});
/// The number of cutovers before this build's, which is its old format's index in kFormatHistory.
inline constexpr uint32_t kGeneration = kFormatHistory.size() - 2;

/// One of the two slots that the formats take in turn. A new format takes the slot of the one that
/// was retired, so the format that two generations share has the same value in the messages, saved
/// state and counters of both. The values therefore do not say which format is newer.
enum Format : uint8_t { kVxlan = 0, kGeneve = 1 };
inline constexpr size_t kFormatCount = 2;
inline constexpr std::array<Format, kFormatCount> kFormats = {Format{0}, Format{1}};

constexpr Format get_format_slot(uint32_t history_index) {
  return kFormats[history_index % kFormatCount];
}
/// The formats that the rollout goes from and to.
inline constexpr Format kOldFormat = get_format_slot(kGeneration);
inline constexpr Format kNewFormat = get_format_slot(kGeneration + 1);

/// A bit mask of formats.
using FormatSet = uint8_t;
constexpr FormatSet to_set(Format format) { return 1U << format; }
constexpr bool has_format(FormatSet formats, Format format) { return (formats >> format) & 1U; }
inline constexpr FormatSet kAllFormats = (1U << kFormatCount) - 1;

/// The new format unless `formats` has only the old one.
constexpr Format select_newest_format(FormatSet formats) {
  return formats == to_set(kOldFormat) ? kOldFormat : kNewFormat;
}

/// Those of the `formats` of a build of `generation` that this build speaks.
constexpr FormatSet convert_formats(uint32_t formats, uint32_t generation) {
  if (generation == kGeneration) {
    return formats & kAllFormats;
  }
  if (uint64_t{generation} + 1 == kGeneration) {
    return formats & to_set(kOldFormat);
  }
  return generation == kGeneration + 1 ? formats & to_set(kNewFormat) : 0;
}

/// By Format.
inline constexpr std::array<FormatInfo, kFormatCount> kFormatInfo = {
    kFormatHistory[kGeneration + kOldFormat], kFormatHistory[kGeneration + kNewFormat]};
/// What a Linux host speaks before its adoption.
inline constexpr FormatInfo kKernelFormatInfo = kFormatHistory[0];

constexpr size_t get_tunnel_header_size(Format format, size_t tag_count) {
  const FormatInfo& info = kFormatInfo[format];
  const bool has_option = tag_count > 0 && info.tag_option_header_size > 0;
  return info.fixed_header_size + (has_option ? info.tag_option_header_size + 4 * tag_count : 0);
}

/// Carries control messages in every format. No tenant network has it.
inline constexpr uint32_t kManagementVni = 0xFFFFFF;
inline constexpr size_t kMaxTagCount = 15;
inline constexpr size_t kMaxTunnelHeaderSize = 8 + 4 + 4 * kMaxTagCount;
/// Outer IPv4 and UDP headers.
inline constexpr size_t kOuterHeaderSize = 28;

/// Lane `l` of worker `w` sends from UDP port kFirstLanePort + w * kLaneCount + l. The range lies
/// above Linux's default ephemeral ports.
inline constexpr uint16_t kFirstLanePort = 61440;
inline constexpr size_t kLaneCount = 16;
inline constexpr size_t kMaxWorkerCount = 8;

/// False for the source ports that a Linux VXLAN device uses by default.
constexpr bool is_lane_port(uint16_t port) {
  return static_cast<uint16_t>(port - kFirstLanePort) < kMaxWorkerCount * kLaneCount;
}

/// The worker that must receive a packet: all lanes of one sending worker share it, in every
/// format.
constexpr uint32_t select_receive_worker(Ipv4Address source, uint16_t source_port,
                                         uint32_t worker_count) {
  return (source + source_port / uint32_t{kLaneCount}) % worker_count;
}

struct TunnelHeader {
  uint32_t vni;
  bool is_control;
  /// Big-endian 32-bit tags. Empty if the packet has no tag option.
  Bytes tags;
  /// The inner Ethernet frame.
  Bytes frame;
  /// The option of wire/sequence_number.h, or null.
  const uint8_t* sequence_option = nullptr;
};

enum class DecodeResult : uint8_t { kOk, kMalformed, kUnsupportedOption };

struct Codec {
  /// Writes at most kMaxTunnelHeaderSize bytes and returns their count. kManagementVni yields a
  /// control header. A format without options ignores `tags`.
  size_t (*encode_header)(uint32_t vni, std::span<const uint32_t> tags, uint8_t* output);
  DecodeResult (*decode_header)(Bytes udp_payload, TunnelHeader& header);
};

/// Defined by the codec of kFormatHistory[kHistoryIndex].
template <uint32_t kHistoryIndex>
const Codec& get_codec();

extern const Codec kVxlanCodec;
extern const Codec kGeneveCodec;

/// The codecs of a build, by format. Null for a format that is not linked.
using CodecTable = std::array<const Codec*, kFormatCount>;

constexpr CodecTable make_codec_table(const Codec* old_codec, const Codec* new_codec) {
  CodecTable codecs = {};
  codecs[kOldFormat] = old_codec;
  codecs[kNewFormat] = new_codec;
  return codecs;
}

constexpr FormatSet get_formats(const CodecTable& codecs) {
  FormatSet formats = 0;
  for (Format format : kFormats) {
    formats |= codecs[format] != nullptr ? to_set(format) : 0;
  }
  return formats;
}

}  // namespace overlay::wire
