#include "lab/check/wire_recorder.h"

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "lab/check/wire_record.pb.h"
#include "lab/traffic/record_file.h"
#include "lab/traffic/sequence_set.h"
#include "lab/traffic/test_header.h"
#include "wire/format.h"

namespace overlay::check {
namespace {

using traffic::Nanoseconds;
using traffic::TestHeader;
using wire::Bytes;
using wire::load_big_endian;

constexpr uint32_t kManagementVni = 0xFFFFFF;
constexpr uint32_t kVxlanFlags = 0x08000000;
constexpr uint16_t kTransparentEthernetBridging = 0x6558;
/// The class and the type of the option that carries tags.
constexpr uint32_t kTagOptionId = 0xFF0101;
constexpr Nanoseconds kDelayedRunResolution = traffic::kMillisecond;
/// The rehash of a single map of all tracks would stall the fabric for 200 ms.
constexpr size_t kTrackShardCount = 251;

struct PathKey {
  uint32_t source_address;
  uint32_t destination_address;
  uint16_t source_port;
  bool is_geneve;

  bool operator==(const PathKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const PathKey& key) {
    return Hash::combine(std::move(hash),
                         uint64_t{key.source_address} << 32 | key.destination_address,
                         key.source_port * 2 + key.is_geneve);
  }
};

struct TrackKey {
  PathKey path;
  uint32_t channel;
  uint32_t vni;
  WireOutcome outcome;
  wire::Ecn outer_ecn;
  wire::Ecn inner_ecn;
  uint64_t tag_digest;

  bool operator==(const TrackKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TrackKey& key) {
    return Hash::combine(std::move(hash), key.path, key.tag_digest + key.channel);
  }
};

struct DelayedRun {
  uint32_t first_sequence;
  uint32_t count;
  Nanoseconds time;
};

struct Track {
  traffic::SequenceSet sequences;
  Nanoseconds first_time = 0;
  Nanoseconds last_time = 0;
  Nanoseconds highest_sequence_time = 0;
  uint32_t highest_sequence = 0;
  uint32_t tag_list_index = 0;
  std::vector<DelayedRun> delayed_runs;
};

struct OuterPacket {
  PathKey path;
  Bytes udp_payload;
};

std::optional<OuterPacket> parse_outer_packet(Bytes ip_packet) {
  const size_t udp_offset = ip_packet.empty() ? 0 : (ip_packet[0] & 0x0FU) * 4;
  if (udp_offset < wire::kIpv4HeaderSize || ip_packet.size() < udp_offset + wire::kUdpHeaderSize) {
    return std::nullopt;
  }
  return OuterPacket{
      {load_big_endian<uint32_t>(&ip_packet[12]), load_big_endian<uint32_t>(&ip_packet[16]),
       load_big_endian<uint16_t>(&ip_packet[udp_offset]),
       load_big_endian<uint16_t>(&ip_packet[udp_offset + 2]) == traffic::kGenevePort},
      ip_packet.subspan(udp_offset + wire::kUdpHeaderSize)};
}

struct TunnelPacket {
  uint32_t vni;
  bool is_numbered;
  Bytes tags;
  Bytes frame;
};

/// Independent of the product's codecs, so that a bug in them cannot hide itself.
std::optional<TunnelPacket> parse_tunnel_packet(Bytes payload, bool is_geneve) {
  if (payload.size() < traffic::kBaseTunnelHeaderSize) {
    return std::nullopt;
  }
  TunnelPacket packet = {.vni = load_big_endian<uint32_t>(&payload[4]) >> 8};
  // Only release 0.4.0 may use reserved bits: for a tenant frame's number, which is never 0.
  const bool is_numbered = packet.vni != kManagementVni && ((payload[1] & 0x1F) | payload[7]) != 0;
  packet.is_numbered = is_numbered;
  const auto first_word =
      load_big_endian<uint32_t>(payload.data()) & ~(is_numbered ? 0x3F0000U : 0);
  const size_t end = traffic::kBaseTunnelHeaderSize + (is_geneve ? (payload[0] & 0x3FU) * 4 : 0);
  const bool is_valid =
      is_geneve ? first_word >> 30 == 0 && (first_word & 0x3FFFFF) == kTransparentEthernetBridging
                : first_word == kVxlanFlags;
  if (!is_valid || (payload[7] != 0 && !is_numbered) ||
      payload.size() < end + wire::kEthernetHeaderSize) {
    return std::nullopt;
  }
  for (size_t offset = traffic::kBaseTunnelHeaderSize; offset < end;) {
    const auto option_header = load_big_endian<uint32_t>(&payload[offset]);
    const size_t data_size = (option_header & 0x1F) * 4;
    if (offset + 4 + data_size > end) {
      return std::nullopt;
    }
    if (option_header >> 8 == kTagOptionId) {
      packet.tags = payload.subspan(offset + 4, data_size);
    }
    offset += 4 + data_size;
  }
  packet.frame = payload.subspan(end);
  return packet;
}

/// Only release 0.4.0 sends segments. The message's layout is that of docs/wire-format.md.
std::optional<records::Segment> parse_segment(Bytes control_frame) {
  constexpr uint8_t kSegmentType = 72;
  constexpr size_t kTypeOffset = 15;
  constexpr size_t kPayloadOffset = 67;
  if (control_frame.size() < kPayloadOffset || control_frame[kTypeOffset] != kSegmentType) {
    return std::nullopt;
  }
  const auto size = load_big_endian<uint16_t>(&control_frame[kPayloadOffset - sizeof(uint16_t)]);
  records::Segment segment;
  if (kPayloadOffset + size > control_frame.size() ||
      !segment.ParseFromArray(control_frame.data() + kPayloadOffset, size)) {
    return std::nullopt;
  }
  return segment;
}

std::vector<uint32_t> decode_tags(Bytes bytes) {
  std::vector<uint32_t> tags;
  for (size_t offset = 0; offset < bytes.size(); offset += 4) {
    tags.push_back(load_big_endian<uint32_t>(&bytes[offset]));
  }
  return tags;
}

uint64_t compute_tag_digest(Bytes tags) {
  uint64_t digest = tags.size();
  for (size_t offset = 0; offset < tags.size(); offset += 4) {
    digest = std::rotl(digest, 29) * 0x9E3779B97F4A7C15 + load_big_endian<uint32_t>(&tags[offset]);
  }
  return digest;
}

template <typename Message>
void store_path(const PathKey& path, Message& message) {
  message.set_source_address(path.source_address);
  message.set_destination_address(path.destination_address);
  message.set_source_port(path.source_port);
  message.set_is_geneve(path.is_geneve);
}

void store_track_key(const TrackKey& key, records::Track& message) {
  store_path(key.path, message);
  message.set_channel(key.channel);
  message.set_outcome(static_cast<uint32_t>(key.outcome));
  message.set_vni(key.vni);
  message.set_outer_ecn(key.outer_ecn);
  message.set_inner_ecn(key.inner_ecn);
}

}  // namespace

class WireRecorder::Implementation {
 public:
  Implementation(Nanoseconds clock_offset, uint32_t nominal_mtu, bool merges_kernel_ports)
      : clock_offset_(clock_offset),
        nominal_mtu_(nominal_mtu),
        merges_kernel_ports_(merges_kernel_ports) {}

  void record_path_mtu(Bytes ip_packet, uint32_t mtu, int64_t monotonic_ns) {
    if (mtu >= nominal_mtu_ && mtu_spans_.empty()) {
      return;
    }
    const std::optional<OuterPacket> outer = parse_outer_packet(ip_packet);
    if (!outer || (mtu >= nominal_mtu_ && !mtu_spans_.contains(outer->path))) {
      return;
    }
    const Nanoseconds time = monotonic_ns + clock_offset_;
    std::vector<records::MtuSpan>& spans = mtu_spans_[outer->path];
    if (spans.empty() || spans.back().mtu() != mtu) {
      spans.emplace_back().set_mtu(mtu);
      spans.back().set_first_ns(time);
    }
    spans.back().set_last_ns(time);
  }

  void record_packet(Bytes ip_packet, WireOutcome outcome, int64_t monotonic_ns) {
    const Nanoseconds time = monotonic_ns + clock_offset_;
    const std::optional<OuterPacket> outer = parse_outer_packet(ip_packet);
    if (!outer) {
      ++malformed_packet_count_;
      return;
    }
    const auto& [path, payload] = *outer;
    const auto packet = parse_tunnel_packet(payload, path.is_geneve);
    if (!packet) {
      // A build without Geneve tests for an unmanaged peer with a VXLAN request to the Geneve port.
      const auto request = parse_tunnel_packet(payload, false);
      ++(request && request->vni == kManagementVni ? control_packet_count_
                                                   : malformed_packet_count_);
      return;
    }
    if (packet->vni == kManagementVni &&
        !traffic::read_test_header(traffic::find_test_payload(packet->frame))) {
      control_packet_count_ += outcome != WireOutcome::kDuplicated;
      if (const auto segment = parse_segment(packet->frame);
          segment && outcome == WireOutcome::kDelivered) {
        add_segment(path, *segment, time);
      }
      return;
    }
    record_tenant_packet(path, *packet, static_cast<wire::Ecn>(ip_packet[1] & wire::kEcnMask),
                         outcome, time);
  }

  void add_lateness(Nanoseconds lateness, int64_t monotonic_ns) {
    const Nanoseconds time = monotonic_ns + clock_offset_;
    if (latenesses_.empty() || time >= latenesses_.back().time_ns() + traffic::kLagInterval) {
      latenesses_.emplace_back().set_time_ns(time);
    }
    latenesses_.back().set_lateness_ns(std::max(latenesses_.back().lateness_ns(), lateness));
  }

  records::WireRecord build_record() const {
    records::WireRecord record;
    record.mutable_latenesses()->Add(latenesses_.begin(), latenesses_.end());
    for (const auto& shard : track_shards_) {
      for (const auto& [key, track] : shard) {
        store_track(key, track, *record.add_tracks());
      }
    }
    record.mutable_later_fragments()->Add(later_fragments_.begin(), later_fragments_.end());
    for (const auto& [path, spans] : mtu_spans_) {
      records::PathHistory& message = *record.add_paths();
      store_path(path, message);
      message.mutable_spans()->Add(spans.begin(), spans.end());
    }
    for (const auto& [key, packets] : numbered_packets_) {
      *record.add_numbered_packets() = packets;
    }
    record.set_control_packet_count(control_packet_count_);
    record.set_vxlan_packet_count(tenant_packet_counts_[0]);
    record.set_geneve_packet_count(tenant_packet_counts_[1]);
    record.set_malformed_packet_count(malformed_packet_count_);
    return record;
  }

 private:
  void store_track(const TrackKey& key, const Track& track, records::Track& message) const {
    store_track_key(key, message);
    const std::vector<uint32_t>& tags = tag_lists_[track.tag_list_index];
    message.mutable_tags()->Add(tags.begin(), tags.end());
    track.sequences.encode(*message.mutable_sequences());
    message.set_first_ns(track.first_time);
    message.set_last_ns(track.last_time);
    message.set_highest_sequence_ns(track.highest_sequence_time);
    for (const DelayedRun& run : track.delayed_runs) {
      records::DelayedRun& run_message = *message.add_delayed_runs();
      run_message.set_first_sequence(run.first_sequence);
      run_message.set_count(run.count);
      run_message.set_time_ns(run.time);
    }
  }

  /// A sender without a lease repeats a packet in control messages.
  void add_segment(const PathKey& path, const records::Segment& segment, Nanoseconds time) {
    std::vector<uint8_t>& payload = partial_payloads_[path];
    if (segment.offset() != payload.size()) {
      payload.clear();
      if (segment.offset() != 0) {
        return;
      }
    }
    payload.insert(payload.end(), segment.data().begin(), segment.data().end());
    if (payload.size() < segment.packet_size()) {
      return;
    }
    if (const auto packet = parse_tunnel_packet(payload, path.is_geneve)) {
      record_tenant_packet(path, *packet, static_cast<wire::Ecn>(segment.ecn() & wire::kEcnMask),
                           WireOutcome::kDelivered, time);
    } else {
      ++malformed_packet_count_;
    }
    partial_payloads_.erase(path);
  }

  void record_tenant_packet(const PathKey& path, const TunnelPacket& packet, wire::Ecn outer_ecn,
                            WireOutcome outcome, Nanoseconds time) {
    const std::optional<TestHeader> header =
        traffic::read_test_header(traffic::find_test_payload(packet.frame));
    tenant_packet_counts_[path.is_geneve] += outcome != WireOutcome::kDuplicated;
    if (packet.is_numbered) {
      record_numbered_packet(path, time);
    }
    PathKey recorded_path = path;
    if (merges_kernel_ports_ && outcome == WireOutcome::kDelivered && !path.is_geneve &&
        path.source_port < wire::kFirstLanePort && mtu_spans_.empty()) {
      recorded_path.source_port = 0;
    }
    const TrackKey key = {recorded_path,
                          header ? header->channel : 0,
                          packet.vni,
                          outcome,
                          outer_ecn,
                          traffic::get_ecn(packet.frame),
                          compute_tag_digest(packet.tags)};
    if (header) {
      record_frame(key, *header, packet.tags, time);
    } else if ((traffic::get_fragment_field(packet.frame) & wire::kFragmentOffsetMask) != 0 &&
               outcome != WireOutcome::kDuplicated &&
               (outcome != WireOutcome::kDelivered || key.inner_ecn != key.outer_ecn)) {
      record_later_fragment(key, packet, time);
    }
  }

  void record_numbered_packet(const PathKey& path, Nanoseconds time) {
    records::NumberedPackets& packets = numbered_packets_[{
        path.source_address, path.destination_address, path.is_geneve, time / traffic::kSecond}];
    if (packets.count() == 0) {
      packets.set_source_address(path.source_address);
      packets.set_destination_address(path.destination_address);
      packets.set_is_geneve(path.is_geneve);
      packets.set_first_ns(time);
    }
    packets.set_last_ns(time);
    packets.set_count(packets.count() + 1);
  }

  void record_later_fragment(const TrackKey& key, const TunnelPacket& packet, Nanoseconds time) {
    records::LaterFragment& fragment = later_fragments_.emplace_back();
    records::Track& track = *fragment.mutable_track();
    store_track_key(key, track);
    const std::vector<uint32_t> tags = decode_tags(packet.tags);
    track.mutable_tags()->Add(tags.begin(), tags.end());
    track.set_first_ns(time);
    track.set_last_ns(time);
    track.set_highest_sequence_ns(time);
    const uint8_t* ip = traffic::get_link_payload(packet.frame).packet.data();
    // A broadcast's copy for one VM has the group bit set in its source.
    fragment.set_source_mac(wire::load_mac(&packet.frame[6]) & ~(uint64_t{1} << 40));
    fragment.set_source_ip(load_big_endian<uint32_t>(ip + 12));
    fragment.set_destination_ip(load_big_endian<uint32_t>(ip + 16));
    fragment.set_identification(load_big_endian<uint16_t>(ip + 4));
  }

  void record_frame(const TrackKey& key, const TestHeader& header, Bytes tags, Nanoseconds time) {
    const auto [entry, is_new] = track_shards_[key.channel % kTrackShardCount].try_emplace(key);
    Track& track = entry->second;
    if (is_new) {
      track.first_time = time;
      track.tag_list_index = tag_lists_.size();
      tag_lists_.push_back(decode_tags(tags));
    }
    track.last_time = time;
    if (header.sequence >= track.highest_sequence) {
      track.highest_sequence = header.sequence;
      track.highest_sequence_time = time;
    }
    if (track.sequences.insert(header.sequence) && key.outcome != WireOutcome::kDuplicated &&
        time - header.send_time > kMaxPromptAge) {
      record_delayed_frame(track.delayed_runs, header.sequence, time);
    }
  }

  static void record_delayed_frame(std::vector<DelayedRun>& runs, uint32_t sequence,
                                   Nanoseconds time) {
    if (!runs.empty() && runs.back().first_sequence + runs.back().count == sequence &&
        time - runs.back().time < kDelayedRunResolution) {
      ++runs.back().count;
    } else {
      runs.push_back({sequence, 1, time});
    }
  }

  Nanoseconds clock_offset_;
  uint32_t nominal_mtu_;
  bool merges_kernel_ports_;
  std::array<absl::flat_hash_map<TrackKey, Track>, kTrackShardCount> track_shards_;
  absl::flat_hash_map<PathKey, std::vector<uint8_t>> partial_payloads_;
  absl::flat_hash_map<PathKey, std::vector<records::MtuSpan>> mtu_spans_;
  /// By destination address, whether the format is Geneve, and second.
  absl::flat_hash_map<std::tuple<uint32_t, uint32_t, bool, int64_t>, records::NumberedPackets>
      numbered_packets_;
  std::deque<std::vector<uint32_t>> tag_lists_;
  std::deque<records::LaterFragment> later_fragments_;
  std::deque<records::Lateness> latenesses_;
  uint64_t control_packet_count_ = 0;
  std::array<uint64_t, 2> tenant_packet_counts_ = {};
  uint64_t malformed_packet_count_ = 0;
};

WireRecorder::WireRecorder(int64_t clock_offset_ns, uint32_t nominal_mtu, size_t endpoint_count)
    : implementation_(std::make_unique<Implementation>(
          clock_offset_ns, nominal_mtu, endpoint_count > kMaxEndpointCountWithKernelPorts)) {}

WireRecorder::~WireRecorder() = default;

void WireRecorder::record_path_mtu(std::span<const uint8_t> ip_packet, uint32_t mtu,
                                   int64_t monotonic_ns) {
  implementation_->record_path_mtu(ip_packet, mtu, monotonic_ns);
}

void WireRecorder::record_packet(std::span<const uint8_t> ip_packet, WireOutcome outcome,
                                 int64_t monotonic_ns) {
  implementation_->record_packet(ip_packet, outcome, monotonic_ns);
}

void WireRecorder::add_lateness(int64_t lateness_ns, int64_t monotonic_ns) {
  implementation_->add_lateness(lateness_ns, monotonic_ns);
}

records::WireRecord WireRecorder::build_record() const { return implementation_->build_record(); }

void WireRecorder::write_record(const std::filesystem::path& path) const {
  traffic::write_record_file(path, build_record());
}

}  // namespace overlay::check
