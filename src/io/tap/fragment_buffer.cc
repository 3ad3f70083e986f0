#include "io/tap/fragment_buffer.h"

#include <algorithm>
#include <optional>

#include "wire/headers.h"

namespace overlay::io::tap {
namespace {

using wire::load_big_endian;

constexpr uint32_t kOffsetUnitSize = 8;
constexpr size_t kIdentificationSize = 2;

struct Fragment {
  size_t link_header_size;
  /// The range of the datagram's payload.
  uint32_t start;
  uint32_t end;
  bool is_last;
};

/// Accepts what the kernel's ip_check_defrag() does: any number of VLAN tags, and any checksum.
std::optional<Fragment> parse_fragment(wire::Bytes frame) {
  for (size_t offset = wire::kEthernetHeaderSize; offset + wire::kIpv4HeaderSize <= frame.size();
       offset += wire::kVlanTagSize) {
    const auto ether_type = load_big_endian<uint16_t>(&frame[offset - 2]);
    if (ether_type == wire::kEtherTypeVlan || ether_type == wire::kEtherTypeServiceVlan) {
      continue;
    }
    const wire::Bytes packet = frame.subspan(offset);
    const uint32_t header_size = (packet[0] & 0x0F) * 4;
    const uint32_t total_size = load_big_endian<uint16_t>(&packet[2]);
    const auto field = load_big_endian<uint16_t>(&packet[6]);
    if (ether_type != wire::kEtherTypeIpv4 || packet[0] >> 4 != 4 ||
        header_size < wire::kIpv4HeaderSize || total_size < header_size ||
        total_size > packet.size() ||
        (field & (wire::kMoreFragments | wire::kFragmentOffsetMask)) == 0) {
      break;
    }
    const uint32_t start = (field & wire::kFragmentOffsetMask) * kOffsetUnitSize;
    const uint32_t end = start + total_size - header_size;
    const bool is_last = (field & wire::kMoreFragments) == 0;
    return Fragment{offset, start, is_last ? end : end - end % kOffsetUnitSize, is_last};
  }
  return std::nullopt;
}

/// The identification comes last.
std::vector<uint8_t> make_key(wire::Bytes frame, size_t link_header_size,
                              bool includes_link_header) {
  std::vector<uint8_t> key(frame.begin(),
                           frame.begin() + (includes_link_header ? link_header_size : 0));
  const wire::Bytes packet = frame.subspan(link_header_size);
  for (const wire::Bytes field :
       {packet.subspan(9, 1), packet.subspan(12, 8), packet.subspan(4, kIdentificationSize)}) {
    key.insert(key.end(), field.begin(), field.end());
  }
  return key;
}

/// `frames` cover a payload of `payload_size` bytes. Empty if the packet would exceed 65,535 bytes.
datapath::OwnedFrame reassemble_datagram(const std::vector<wire::Bytes>& frames,
                                         uint32_t payload_size) {
  const wire::Bytes first = *std::ranges::find(
      frames, 0U, [](wire::Bytes frame) { return parse_fragment(frame)->start; });
  const size_t link_header_size = parse_fragment(first)->link_header_size;
  const auto get_header_size = [&](wire::Bytes frame) -> size_t {
    return size_t{frame[link_header_size] & 0x0FU} * 4;
  };
  const size_t header_size = get_header_size(first);
  if (header_size + payload_size > UINT16_MAX) {
    return {};
  }
  datapath::OwnedFrame result(first.begin(), first.begin() + link_header_size + header_size);
  result.resize(result.size() + payload_size);
  uint8_t* header = &result[link_header_size];
  for (const wire::Bytes frame : frames) {
    const Fragment fragment = *parse_fragment(frame);
    std::copy_n(&frame[link_header_size + get_header_size(frame)], fragment.end - fragment.start,
                header + header_size + fragment.start);
    // RFC 3168, section 5.3: a congestion mark on any fragment is the datagram's.
    if ((frame[link_header_size + 1] & wire::kEcnMask) == wire::kEcnMask &&
        (header[1] & wire::kEcnMask) != 0) {
      const auto word = load_big_endian<uint16_t>(header);
      header[1] |= wire::kEcnMask;
      wire::store_big_endian(header + 10,
                             wire::update_checksum(load_big_endian<uint16_t>(header + 10), word,
                                                   load_big_endian<uint16_t>(header)));
    }
  }
  const uint16_t total_size = header_size + payload_size;
  const auto field = load_big_endian<uint16_t>(header + 6);
  const uint16_t new_field = field & wire::kDontFragment;
  // An update leaves a wrong checksum wrong.
  const uint16_t checksum =
      wire::update_checksum(load_big_endian<uint16_t>(header + 10), field, new_field);
  wire::store_big_endian(
      header + 10,
      wire::update_checksum(checksum, load_big_endian<uint16_t>(header + 2), total_size));
  wire::store_big_endian(header + 2, total_size);
  wire::store_big_endian(header + 6, new_field);
  return result;
}

}  // namespace

bool FragmentBuffer::is_multicast_fragment(wire::Bytes frame) {
  return !frame.empty() && (frame[0] & 1) != 0 && parse_fragment(frame).has_value();
}

bool FragmentBuffer::add_fragment(wire::Bytes frame, protocol::Time now,
                                  const WriteFunction& write_frame) {
  // A frame from a local guest is in memory that the guest can change.
  datapath::OwnedFrame copy(frame.begin(), frame.end());
  const std::optional<Fragment> fragment = parse_fragment(copy);
  if (!fragment || fragment->start == fragment->end) {
    const std::lock_guard lock(mutex_);
    count_drop(copy);
    return true;
  }
  const std::vector<uint8_t> key = make_key(copy, fragment->link_header_size, role_ == Role::kPort);
  frame_count_ += role_ == Role::kPort ? 1 : 0;
  remove_expired_datagrams(now);
  const std::lock_guard lock(mutex_);
  ++change_count_;
  auto datagram = find_or_add_datagram(key, now);
  const auto next_range = datagram->ranges.lower_bound(fragment->start);
  const bool has_next = next_range != datagram->ranges.end();
  if (has_next && next_range->first == fragment->start && next_range->second == fragment->end &&
      std::ranges::find(datagram->frames, copy) != datagram->frames.end()) {
    count_drop(copy);
    return true;
  }
  // A fragment that contradicts the held ones belongs to a later datagram with the same key.
  if ((has_next && (fragment->is_last || next_range->first < fragment->end)) ||
      (next_range != datagram->ranges.begin() && std::prev(next_range)->second > fragment->start) ||
      (datagram->total_size != 0 && fragment->end > datagram->total_size) ||
      datagram->frames.size() == kMaxFragmentCount) {
    remove_datagram(datagram);
    datagram = find_or_add_datagram(key, now);
  }
  const uint32_t received_size = datagram->received_size + fragment->end - fragment->start;
  const uint32_t total_size = fragment->is_last ? fragment->end : datagram->total_size;
  if (received_size == total_size && is_reassembling_) {
    std::vector<wire::Bytes> frames(datagram->frames.begin(), datagram->frames.end());
    frames.emplace_back(copy);
    const datapath::OwnedFrame frame = reassemble_datagram(frames, total_size);
    if (!frame.empty() && !write_frame(frame)) {
      return false;
    }
    if (frame.empty()) {
      count_drop(copy);
    }
    remove_datagram(datagram, frame.empty() ? 0 : datagram->frames.size());
    return true;
  }
  if (received_size == total_size) {
    static std::mutex kernel_queue_mutex;
    const std::lock_guard kernel_queue_lock(kernel_queue_mutex);
    const size_t written_count =
        std::ranges::find_if_not(datagram->frames, write_frame) - datagram->frames.begin();
    if (written_count == 0) {
      return false;
    }
    if (written_count != datagram->frames.size() || !write_frame(copy)) {
      count_drop(copy);
    }
    remove_datagram(datagram, written_count);
    return true;
  }
  datagram->latest_arrival_time = now;
  datagram->received_size = received_size;
  datagram->total_size = total_size;
  datagram->ranges.emplace(fragment->start, fragment->end);
  count_held_frame(copy, 1);
  datagram->frames.push_back(std::move(copy));
  while (byte_count_ > kMaxByteCount || datagrams_.size() > kMaxDatagramCount) {
    remove_datagram(datagrams_.begin());
  }
  return true;
}

bool FragmentBuffer::is_expired(const Datagram& datagram, protocol::Time now) const {
  const uint64_t distance = frame_count_ - datagram.start_frame_count;
  const protocol::Duration outer_timeout =
      distance > 2 * datapath::kBatchSize ? kOuterTimeout : protocol::kMaxPacketLifetime;
  return distance > kMaxFrameDistance ||
         now - datagram.start_time > (role_ == Role::kPort ? kTimeout : outer_timeout);
}

void FragmentBuffer::remove_expired_datagrams(protocol::Time now) {
  const std::lock_guard lock(mutex_);
  while (!datagrams_.empty() && is_expired(datagrams_.front(), now)) {
    remove_datagram(datagrams_.begin());
  }
}

FragmentBuffer::Iterator FragmentBuffer::find_or_add_datagram(const std::vector<uint8_t>& key,
                                                              protocol::Time now) {
  const auto datagram = std::ranges::find(datagrams_, key, &Datagram::key);
  has_datagrams_ = true;
  return datagram != datagrams_.end() ? datagram
                                      : datagrams_.insert(datagram, {key, now, frame_count_});
}

void FragmentBuffer::remove_datagram(Iterator datagram, size_t first_dropped_index) {
  for (size_t index = 0; index < datagram->frames.size(); ++index) {
    count_held_frame(datagram->frames[index], -1);
    if (index >= first_dropped_index) {
      count_drop(datagram->frames[index]);
    }
  }
  datagrams_.erase(datagram);
  has_datagrams_ = !datagrams_.empty();
}

void FragmentBuffer::count_drop(wire::Bytes frame) {
  ++drop_count_;
  ++untaken_changes_.frame_count;
  untaken_changes_.byte_count += frame.size();
  has_changes_ = true;
}

void FragmentBuffer::count_held_frame(wire::Bytes frame, int32_t sign) {
  const int32_t byte_change = sign * static_cast<int32_t>(frame.size());
  byte_count_ += byte_change;
  untaken_changes_.held_frame_change += sign;
  untaken_changes_.held_byte_change += byte_change;
  has_changes_ = true;
}

void FragmentBuffer::take_discards(datapath::Discards& discards) {
  if (!has_changes_) {
    return;
  }
  const std::lock_guard lock(mutex_);
  has_changes_ = false;
  discards.frame_count += untaken_changes_.frame_count;
  discards.byte_count += untaken_changes_.byte_count;
  discards.held_frame_change += untaken_changes_.held_frame_change;
  discards.held_byte_change += untaken_changes_.held_byte_change;
  untaken_changes_ = {};
}

void FragmentBuffer::flush_fragments(const WriteFunction& write_frame) {
  const std::lock_guard lock(mutex_);
  while (!datagrams_.empty()) {
    const auto& frames = datagrams_.front().frames;
    remove_datagram(datagrams_.begin(),
                    std::ranges::find_if_not(frames, write_frame) - frames.begin());
  }
}

void FragmentBuffer::export_fragments(state::TapPort& state) const {
  const std::lock_guard lock(mutex_);
  std::map<std::vector<uint8_t>, protocol::Time> latest_time_by_sender;
  std::list<const Datagram*> selection;
  size_t size = 0;
  for (auto datagram = datagrams_.rbegin(); datagram != datagrams_.rend() && size < kMaxExportSize;
       ++datagram) {
    const std::vector sender(datagram->key.begin(), datagram->key.end() - kIdentificationSize);
    const protocol::Time latest_time =
        latest_time_by_sender.emplace(sender, datagram->latest_arrival_time).first->second;
    if (latest_time - datagram->latest_arrival_time <= kMaxInterleaveTime) {
      selection.push_front(&*datagram);
      size += datagram->received_size + datagram->frames.size() * datagram->key.size();
    }
  }
  for (const Datagram* datagram : selection) {
    for (const datapath::OwnedFrame& frame : datagram->frames) {
      state.add_held_fragments(frame.data(), frame.size());
    }
  }
}

void FragmentBuffer::import_fragments(const state::TapPort& state, protocol::Time now) {
  for (const std::string& frame : state.held_fragments()) {
    add_fragment({reinterpret_cast<const uint8_t*>(frame.data()), frame.size()}, now,
                 [](wire::Bytes) { return false; });
  }
  const std::lock_guard lock(mutex_);
  untaken_changes_ = {};
}

uint64_t FragmentBuffer::get_generation() const {
  const std::lock_guard lock(mutex_);
  return datagrams_.empty() ? 0 : change_count_;
}

}  // namespace overlay::io::tap
