#include "lab/traffic/receiver.h"

#include <absl/strings/escaping.h>

#include "lab/traffic/frame_builder.h"
#include "lab/traffic/record_file.h"

namespace overlay::traffic {
namespace {

constexpr size_t kMaxExampleCount = 8;
constexpr size_t kMaxExampleSize = 128;
/// A frame from further in the future was not sent by a generator.
constexpr Nanoseconds kMaxClockError = 10 * kSecond;

struct TooBigMessage {
  uint32_t ip_mtu;
  wire::Bytes quoted_packet;
  /// The checksum is right, and the message is addressed to the quoted packet's source.
  bool is_valid;
};

std::optional<TooBigMessage> parse_ipv4_too_big(wire::Bytes packet) {
  const auto ip = wire::parse_ipv4_header(packet);
  if (!ip || ip->protocol != wire::kProtocolIcmp || ip->total_size > packet.size() ||
      ip->total_size < ip->header_size + wire::kIcmpHeaderSize + wire::kIpv4HeaderSize) {
    return std::nullopt;
  }
  const wire::Bytes icmp = packet.first(ip->total_size).subspan(ip->header_size);
  if (icmp[0] != wire::kIcmpUnreachable || icmp[1] != wire::kIcmpCodeFragmentationNeeded) {
    return std::nullopt;
  }
  const wire::Bytes quoted = icmp.subspan(wire::kIcmpHeaderSize);
  return TooBigMessage{wire::load_big_endian<uint16_t>(&icmp[6]), quoted,
                       wire::compute_checksum(icmp) == 0 &&
                           ip->destination == wire::load_big_endian<uint32_t>(&quoted[12])};
}

std::optional<TooBigMessage> parse_ipv6_too_big(wire::Bytes packet) {
  const auto ip = wire::parse_ipv6_header(packet);
  if (!ip || ip->next_header != wire::kProtocolIcmpv6 ||
      wire::kIpv6HeaderSize + ip->payload_size > packet.size() ||
      ip->payload_size < wire::kIcmpHeaderSize + wire::kIpv6HeaderSize) {
    return std::nullopt;
  }
  const wire::Bytes icmp = packet.subspan(wire::kIpv6HeaderSize, ip->payload_size);
  if (icmp[0] != wire::kIcmpv6PacketTooBig) {
    return std::nullopt;
  }
  const wire::Bytes quoted = icmp.subspan(wire::kIcmpHeaderSize);
  wire::Checksum checksum;
  checksum.add_ipv6_pseudo_header(packet.subspan(8, 32), wire::kProtocolIcmpv6, icmp.size());
  return TooBigMessage{wire::load_big_endian<uint32_t>(&icmp[4]), quoted,
                       checksum.add_bytes(icmp).finish() == 0 &&
                           std::ranges::equal(ip->destination, quoted.subspan(8, 16))};
}

void add_arrival(records::Arrivals& arrivals, const TestHeader& header, Nanoseconds now) {
  if (const int last = arrivals.sequences_size() - 1;
      last >= 0 && header.sequence == arrivals.sequences(last) + arrivals.counts(last) &&
      header.send_time - arrivals.send_times_ns(last) < kMillisecond &&
      now - arrivals.send_times_ns(last) - arrivals.delays_us(last) * kMicrosecond < kMillisecond) {
    arrivals.set_counts(last, arrivals.counts(last) + 1);
    return;
  }
  arrivals.add_counts(1);
  arrivals.add_sequences(header.sequence);
  arrivals.add_send_times_ns(header.send_time);
  arrivals.add_delays_us((now - header.send_time) / kMicrosecond);
}

wire::Bytes view_bytes(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

}  // namespace

Receiver::Receiver(const Plan& plan) : plan_(plan), destination_receptions_(plan.channels.size()) {}

void Receiver::handle_frame(uint32_t vm, wire::Bytes frame, Nanoseconds now) {
  if (get_fragment_field(frame) != 0) [[unlikely]] {
    frame = reassembler_.add_fragment(vm, frame);
  }
  const wire::Bytes payload = find_test_payload(frame);
  if (payload.empty()) [[unlikely]] {
    handle_icmp(vm, frame, now);
  } else if (const auto header = read_header(payload, now)) [[likely]] {
    handle_test_frame(vm, *header, frame, now);
  } else {
    record_unidentified(vm, "a frame with a damaged test header", frame);
  }
}

void Receiver::handle_event(std::string_view line, Nanoseconds now) {
  const Json event = Json::parse(line);
  if (event.at("type") == "lost") {
    lost_event_count_ += event.at("count").get<uint64_t>();
  }
  if (event.at("type") != "too_big") {
    return;
  }
  const std::string frame = absl::HexStringToBytes(event.at("headers").get<std::string>());
  const wire::Bytes payload = find_test_payload(view_bytes(frame));
  if (payload.empty()) {
    return;
  }
  const uint32_t vm = plan_.vm_names.get_index(event.at("vm"));
  const auto header = read_header(payload, now);
  if (header && (get_fragment_field(view_bytes(frame)) != 0 ||
                 event.at("frame_size") ==
                     plan_.channels[header->channel].get_shape(header->sequence).size)) {
    record_signal(vm, *header, event.at("ip_mtu"), event.value("suspected", false), now);
  } else {
    record_unidentified(vm, "a too-big event that matches no frame", view_bytes(frame));
  }
}

void Receiver::export_vm(uint32_t vm, records::GuestState& state) const {
  for (const auto& [key, reception] : receptions_) {
    if (key.second == vm) {
      records::Reception& message = *state.add_receptions();
      message.set_channel(key.first);
      message.set_vm(vm);
      reception.received.encode(*message.mutable_received());
    }
  }
}

void Receiver::import_vm(const records::GuestState& state) {
  for (const records::Reception& message : state.receptions()) {
    Reception& reception = get_reception(plan_.channels.at(message.channel()), message.vm());
    reception.received.insert_all(SequenceSet(message.received()));
    if (const auto last = reception.received.find_last_below(kNoIndex)) {
      reception.sequence_end = *last + 1;
    }
  }
}

void Receiver::add_to_record(records::GuestRecord& record) const {
  for (const auto& [key, reception] : receptions_) {
    records::Reception& message = *record.add_receptions();
    message.set_channel(key.first);
    message.set_vm(key.second);
    reception.received.encode(*message.mutable_received());
    reception.duplicated.encode(*message.mutable_duplicated());
    reception.reordered.encode(*message.mutable_reordered());
    reception.corrupted.encode(*message.mutable_corrupted());
    if (reception.slow_arrivals) {
      *message.mutable_slow_arrivals() = *reception.slow_arrivals;
    }
    if (!reception.latency_codes.empty()) {
      records::Latencies& latencies = *record.add_latencies();
      latencies.set_channel(key.first);
      latencies.set_codes(reception.latency_codes.data(),
                          reception.latency_codes.size() * sizeof(uint16_t));
    }
  }
  for (const auto& [key, signals] : signals_) {
    records::Signals& message = *record.add_signals();
    message.set_channel(std::get<0>(key));
    message.set_vm(std::get<1>(key));
    message.set_ip_mtu(std::get<2>(key));
    message.set_is_suspected(std::get<3>(key));
    signals.signalled.encode(*message.mutable_signalled());
    signals.late.encode(*message.mutable_late());
    message.set_max_delay_ns(signals.max_delay);
    *message.mutable_late_arrivals() = signals.late_arrivals;
  }
  for (const auto& [key, sequences] : ecn_changes_) {
    records::EcnChange& message = *record.add_ecn_changes();
    message.set_channel(std::get<0>(key));
    message.set_vm(std::get<1>(key));
    message.set_ecn(std::get<2>(key));
    sequences.encode(*message.mutable_sequences());
  }
  record.set_unidentified_count(unidentified_count_);
  record.mutable_unidentified_examples()->Add(unidentified_examples_.begin(),
                                              unidentified_examples_.end());
  record.set_lost_event_count(lost_event_count_);
}

Receiver::Reception& Receiver::get_reception(const Channel& channel, uint32_t vm) {
  if (vm != channel.destination_vm) {
    return receptions_[{channel.index, vm}];
  }
  Reception*& reception = destination_receptions_[channel.index];
  if (reception == nullptr) [[unlikely]] {
    reception = &receptions_[{channel.index, vm}];
  }
  return *reception;
}

std::optional<TestHeader> Receiver::read_header(wire::Bytes payload, Nanoseconds now) const {
  const auto header = read_test_header(payload);
  return header && header->channel < plan_.channels.size() &&
                 header->send_time < now + kMaxClockError
             ? header
             : std::nullopt;
}

// A frame's flow follows from its sequence number, so only late frames need state per flow. Each
// frame is indexed once, because a burst of repeats is late behind the same frames.
bool Receiver::Reception::has_later_frame_of_flow(const Channel& channel, uint32_t sequence) {
  constexpr uint32_t kMaxIndexedGap = 65536;
  const auto index_frame = [&](uint32_t member) {
    uint32_t& maximum = flow_maxima[channel.get_shape(member).flow];
    return maximum = std::max(maximum, member);
  };
  const auto index_range = [&](uint32_t begin, uint32_t end) {
    for (uint32_t member = begin; member < end; ++member) {
      if (received.contains(member)) {
        index_frame(member);
      }
    }
  };
  if (sequence > indexed_end && sequence - indexed_end > kMaxIndexedGap) {
    indexed_begin = indexed_end = sequence;
  }
  index_range(sequence, indexed_begin);
  indexed_begin = std::min(indexed_begin, sequence);
  index_range(std::exchange(indexed_end, sequence_end), sequence_end);
  return index_frame(sequence) > sequence;
}

void Receiver::handle_test_frame(uint32_t vm, const TestHeader& header, wire::Bytes frame,
                                 Nanoseconds now) {
  const Channel& channel = plan_.channels[header.channel];
  const uint32_t sequence = header.sequence;
  Reception& reception = get_reception(channel, vm);
  // Nothing may change the field of a frame that is not ECN-capable.
  const wire::Ecn ecn = channel.ecn == wire::kNotEct ? wire::kNotEct : get_ecn(frame);
  if (ecn != channel.ecn) [[unlikely]] {
    ecn_changes_[{channel.index, vm, ecn}].insert(sequence);
  }
  if (!is_frame_intact(channel, header, ecn, frame)) [[unlikely]] {
    reception.corrupted.insert(sequence);
    ++violation_count_;
  }
  if (!reception.received.insert(sequence)) [[unlikely]] {
    reception.duplicated.insert(sequence);
    ++violation_count_;
    return;
  }
  ++received_count_;
  if (sequence >= reception.sequence_end) [[likely]] {
    reception.sequence_end = sequence + 1;
  } else if (reception.has_later_frame_of_flow(channel, sequence)) {
    reception.reordered.insert(sequence);
    ++violation_count_;
  }
  if (now - header.send_time > kMinRecordedDelay && !channel.exceeds_capacity) [[unlikely]] {
    if (!reception.slow_arrivals) {
      reception.slow_arrivals = std::make_unique<records::Arrivals>();
    }
    add_arrival(*reception.slow_arrivals, header, now);
  }
  if (channel.is_latency_sampled && vm == channel.destination_vm) {
    if (sequence >= reception.latency_codes.size()) {
      reception.latency_codes.resize(sequence + 32);
    }
    reception.latency_codes[sequence] = encode_latency(now - header.send_time);
  }
}

void Receiver::handle_icmp(uint32_t vm, wire::Bytes frame, Nanoseconds now) {
  const auto [ether_type, packet] = get_link_payload(frame);
  const auto message =
      ether_type == wire::kEtherTypeIpv6 ? parse_ipv6_too_big(packet) : parse_ipv4_too_big(packet);
  const wire::Bytes payload =
      message ? find_test_payload(ether_type, message->quoted_packet) : wire::Bytes();
  if (!message || payload.empty()) {
    return;
  }
  const auto header = read_header(payload, now);
  if (header && message->is_valid && wire::load_mac(frame.data()) == plan_.vms[vm].mac &&
      has_vlan_tags_of(plan_.channels[header->channel], frame)) {
    record_signal(vm, *header, message->ip_mtu, false, now);
  } else {
    record_unidentified(vm, "a too-big message that a guest would discard", frame);
  }
}

void Receiver::record_signal(uint32_t vm, const TestHeader& header, uint32_t ip_mtu,
                             bool is_suspected, Nanoseconds now) {
  Signals& signals = signals_[{header.channel, vm, ip_mtu, is_suspected}];
  const Nanoseconds delay = now - header.send_time;
  signals.max_delay = std::max(signals.max_delay, delay);
  if (signals.signalled.insert(header.sequence)) {
    ++signal_count_;
    if (delay > kMaxSignalDelay) {
      signals.late.insert(header.sequence);
      add_arrival(signals.late_arrivals, header, now);
    }
  }
}

void Receiver::record_unidentified(uint32_t vm, std::string_view description, wire::Bytes bytes) {
  ++violation_count_;
  if (++unidentified_count_ <= kMaxExampleCount) {
    unidentified_examples_.push_back(
        fmt::format("{} got {}: {:02x}", plan_.vms[vm].name, description,
                    fmt::join(bytes.first(std::min(bytes.size(), kMaxExampleSize)), "")));
  }
}

}  // namespace overlay::traffic
