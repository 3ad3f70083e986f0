#include "tests/check/simulated_run.h"

#include "lab/traffic/frame_builder.h"
#include "wire/control_message.h"

namespace overlay::check {
namespace {

std::vector<uint8_t> encapsulate(const Plan& plan, const Frame& frame,
                                 std::optional<Hop> relay_hop = std::nullopt) {
  const Hop hop = relay_hop.value_or(
      Hop{plan.vms[frame.channel->source_vm].host, plan.vms[frame.receiver].host});
  const bool is_geneve = frame.format == kGeneve;
  const size_t option_size = is_geneve && !frame.tags.empty() ? 4 + 4 * frame.tags.size() : 0;
  std::vector<uint8_t> packet(36 + option_size + frame.bytes.size());
  uint8_t* output = wire::write_ipv4_header(
      packet.data(), {.source = plan.hosts[hop.source_host].address,
                      .destination = plan.hosts[hop.destination_host].address,
                      .total_size = static_cast<uint16_t>(packet.size()),
                      .traffic_class = frame.outer_ecn.value_or(frame.channel->ecn)});
  output = wire::write_udp_header(output, frame.source_port, is_geneve ? 6081 : 4789,
                                  packet.size() - 28);
  std::vector<uint32_t> words = {
      is_geneve ? static_cast<uint32_t>(option_size / 4 << 24 | 0x6558) : frame.vxlan_flags,
      frame.vni << 8};
  if (option_size > 0) {
    words.push_back(0xFF010100 | frame.tags.size());
    words.insert(words.end(), frame.tags.begin(), frame.tags.end());
  }
  for (const uint32_t word : words) {
    wire::store_big_endian(std::exchange(output, output + 4), word);
  }
  std::ranges::copy(frame.bytes, output);
  return packet;
}

std::vector<std::vector<uint8_t>> encapsulate_segments(const Plan& plan, const Frame& frame) {
  const std::vector<uint8_t> packet = encapsulate(plan, frame);
  const wire::Bytes payload = wire::Bytes(packet).subspan(28);
  std::vector<std::vector<uint8_t>> packets;
  for (const size_t offset : {0, 20}) {
    records::Segment segment;
    segment.set_offset(offset);
    segment.set_packet_size(payload.size());
    segment.set_data(&payload[offset], offset == 0 ? 20 : payload.size() - offset);
    const std::string data = segment.SerializeAsString();
    Frame message = frame;
    message.vni = 0xFFFFFF;
    message.bytes.resize(1500);
    message.bytes.resize(wire::encode_control_frame(
        {.type = wire::MessageType{72}, .payload = {data.begin(), data.end()}}, 1, 2, {},
        message.bytes));
    packets.push_back(encapsulate(plan, message));
  }
  return packets;
}

std::string format_too_big_event(const Plan& plan, const Frame& frame, uint32_t mtu) {
  const auto headers = std::span(frame.bytes).first(std::min<size_t>(frame.bytes.size(), 128));
  return Json{{"type", "too_big"},
              {"vm", plan.vms[frame.channel->source_vm].name},
              {"frame_size", frame.bytes.size()},
              {"ip_mtu", mtu},
              {"suspected", frame.is_suspected},
              {"headers", fmt::format("{:02x}", fmt::join(headers, ""))}}
      .dump();
}

std::vector<uint8_t> build_arriving_bytes(const Frame& frame) {
  std::vector<uint8_t> bytes = frame.bytes;
  if (frame.arrival_ecn) {
    Channel channel = *frame.channel;
    channel.ecn = *frame.arrival_ecn;
    traffic::build_frame(channel, frame.sequence, frame.send_time, bytes.data());
  }
  return bytes;
}

Frame make_frame(const Plan& plan, const Channel& channel, uint32_t sequence) {
  const traffic::Vm& source = plan.vms[channel.source_vm];
  Frame frame = {&channel,
                 sequence,
                 kOrigin + channel.get_due_time(sequence),
                 std::vector<uint8_t>(traffic::kMaxFrameSize),
                 channel.destination_vm == kNoIndex ? 1 : channel.destination_vm,
                 plan.networks[source.network].vni,
                 source.tags};
  frame.bytes.resize(traffic::build_frame(channel, sequence, frame.send_time, frame.bytes.data()));
  return frame;
}

}  // namespace

SimulatedRun::SimulatedRun()
    : document_(Json::parse(R"({
  "version": 1, "seed": 1,
  "hosts": [{"name": "h0", "address": "10.0.0.1"}, {"name": "h1", "address": "10.0.0.2"},
            {"name": "h2", "address": "10.0.0.3"}],
  "networks": [{"name": "n0", "vni": 5}, {"name": "n1", "vni": 6}],
  "vms": [
    {"name": "a", "network": "n0", "host": "h0", "mac": "02:00:00:00:00:01", "ip": "10.1.0.1", "tags": [7]},
    {"name": "b", "network": "n0", "host": "h1", "mac": "02:00:00:00:00:02", "ip": "10.1.0.2"},
    {"name": "c", "network": "n0", "host": "h2", "mac": "02:00:00:00:00:03", "ip": "10.1.0.3"},
    {"name": "x", "network": "n1", "host": "h1", "mac": "02:00:00:00:00:02", "ip": "10.1.0.2"}],
  "streams": [{"name": "main", "source": "a", "destination": "b", "fps": 100}]})")) {
  for (const char* host : {"h0", "h1", "h2"}) {
    add_record("host_live", -30, {{"host", host}, {"build", "overlayd"}});
  }
}

void SimulatedRun::add_record(const std::string& type, double time_s, Json fields) {
  fields.update({{"type", type}, {"time_ns", to_time(time_s)}});
  history_ += fields.dump() + "\r\n";
}

void SimulatedRun::add_interval(const std::string& type, double start_s, double end_s,
                                Json fields) {
  fields["end_ns"] = to_time(end_s);
  add_record(type, start_s, std::move(fields));
}

void SimulatedRun::add_outage(const std::string& host, double start_s, double end_s,
                              const std::string& build) {
  add_record("host_down", start_s, {{"host", host}, {"cause", "kill"}});
  add_record("host_live", end_s, {{"host", host}, {"build", build}});
}

SimulatedRun::Counts SimulatedRun::judge(const std::function<void(Frame&)>& treat_frame) {
  const Plan plan = traffic::parse_plan(document_);
  traffic::Receiver receiver(plan);
  // As in the fabric, the source's thread records drops and the destination's thread deliveries.
  WireRecorder source_recorder(0, plan.underlay_mtu);
  WireRecorder destination_recorder(0, plan.underlay_mtu);
  traffic::records::GuestRecord record;
  std::multimap<Nanoseconds, std::function<void()>> events;
  for (const Channel& channel : plan.channels) {
    std::array<SequenceSet, 2> sent_and_skipped;
    for (uint32_t sequence = 0; channel.get_due_time(sequence) < kDuration; ++sequence) {
      Frame frame = make_frame(plan, channel, sequence);
      treat_frame(frame);
      sent_and_skipped[frame.is_skipped].insert(sequence);
      if (frame.is_skipped) {
        continue;
      }
      events.emplace(frame.send_time + frame.wire_delay, [&, frame] {
        if (Frame fragment = frame; !frame.dropped_fragment.empty()) {
          fragment.bytes = frame.dropped_fragment;
          source_recorder.record_packet(encapsulate(plan, fragment), WireOutcome::kDroppedByRule,
                                        frame.send_time + frame.wire_delay);
        }
        if (frame.is_segmented) {
          for (const std::vector<uint8_t>& packet : encapsulate_segments(plan, frame)) {
            destination_recorder.record_packet(packet, WireOutcome::kDelivered,
                                               frame.send_time + frame.wire_delay);
          }
        }
        for (const WireOutcome outcome : frame.crossings) {
          source_recorder.record_path_mtu(encapsulate(plan, frame), frame.path_mtu,
                                          frame.send_time + frame.wire_delay);
          const bool is_drop =
              outcome == WireOutcome::kTooBig || outcome == WireOutcome::kDroppedByRule;
          (is_drop ? source_recorder : destination_recorder)
              .record_packet(encapsulate(plan, frame), outcome, frame.send_time + frame.wire_delay);
        }
      });
      const auto add_relay = [&](Hop hop, Nanoseconds time) {
        events.emplace(time, [&, frame, hop, time] {
          destination_recorder.record_packet(encapsulate(plan, frame, hop), WireOutcome::kDelivered,
                                             time);
        });
      };
      if (frame.relay_delay) {
        add_relay({plan.vms[frame.receiver].host, 2}, frame.send_time + *frame.relay_delay);
      }
      if (frame.other_copy_hop) {
        add_relay(*frame.other_copy_hop, frame.send_time + kLatency);
      }
      events.emplace(frame.send_time + frame.latency, [&, frame] {
        const Nanoseconds now = frame.send_time + frame.latency;
        for (int copy = 0; copy < frame.delivery_count; ++copy) {
          receiver.handle_frame(frame.receiver, build_arriving_bytes(frame), now);
        }
        if (frame.signalled_mtu) {
          receiver.handle_event(format_too_big_event(plan, frame, *frame.signalled_mtu), now);
        }
      });
    }
    traffic::records::Transmission& transmission = *record.add_transmissions();
    transmission.set_channel(channel.index);
    transmission.set_host(plan.vms[channel.source_vm].host);
    sent_and_skipped[0].encode(*transmission.mutable_sent());
    sent_and_skipped[1].encode(*transmission.mutable_skipped());
  }
  for (const auto& [time, event] : events) {
    event();
  }
  receiver.add_to_record(record);
  record.set_plan_digest(plan.digest);
  record.set_origin_ns(kOrigin);
  record.set_stop_ns(kOrigin + kDuration);

  Evidence evidence(plan);
  evidence.add_guest_record(record);
  evidence.add_wire_record(source_recorder.build_record());
  evidence.add_wire_record(destination_recorder.build_record());
  evidence.fabric_overflow_count = fabric_overflow_count_;
  evidence.max_link_delay = max_link_delay_;
  report_ = judge_run(plan, parse_history(plan, history_), evidence);
  Counts counts = report_["violations"];
  std::erase_if(counts, [](const auto& entry) { return entry.second == 0; });
  if (report_["void_reasons"].empty()) {
    EXPECT_EQ(report_["verdict"] == "failed", !counts.empty()) << format_report(report_);
  }
  return counts;
}

}  // namespace overlay::check
