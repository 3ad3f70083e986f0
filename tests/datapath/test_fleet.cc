#include "tests/datapath/test_fleet.h"

namespace overlay::testing {

wire::TunnelHeader Datagram::decode_header() const {
  wire::TunnelHeader header = {};
  kAllCodecs[format]->decode_header(payload, header);
  return header;
}

std::optional<wire::ControlMessage> Datagram::decode_message() const {
  return wire::decode_control_frame(decode_header().frame, get_address(source),
                                    get_address(destination), {&kKey, 1});
}

bool Datagram::is_message(wire::MessageType type) const {
  return wire::peek_message_type(decode_header().frame) == type;
}

schema::TableUpdate make_host_update(int host, bool is_unmanaged, uint64_t revision) {
  schema::TableUpdate update;
  update.set_revision(revision);
  schema::Host& entry = *update.add_hosts();
  entry.set_address(get_address(host));
  entry.set_unmanaged(is_unmanaged);
  return update;
}

Datagram encapsulate_frame(int source, int destination, wire::Format format, uint32_t vni,
                           const Buffer& frame, const std::vector<uint32_t>& tags) {
  Buffer header(wire::kMaxTunnelHeaderSize);
  header.resize(kAllCodecs[format]->encode_header(vni, tags, header.data()));
  return {source, destination, format, PacketBuilder(0).add_bytes(frame).add_bytes(header).build()};
}

Buffer TestVm::make_frame(wire::MacAddress destination, size_t packet_size, uint8_t sequence,
                          const Ipv4Fields& fields) const {
  // Under UDP, `sequence` would be the ports, and each frame a flow of its own.
  constexpr uint8_t kExperimentalProtocol = 253;
  Ipv4Fields portless = fields;
  portless.protocol =
      fields.protocol == wire::kProtocolUdp ? kExperimentalProtocol : fields.protocol;
  return PacketBuilder(packet_size - wire::kIpv4HeaderSize, sequence)
      .add_ipv4(portless)
      .add_ethernet(destination, mac)
      .build();
}

size_t TestVm::receive(std::span<wire::Bytes> frames) {
  size_t count = 0;
  for (; count < frames.size() && !queued_frames.empty(); queued_frames.pop_front()) {
    frames[count++] = taken_frames.emplace_back(std::move(queued_frames.front()));
  }
  if (on_read) {
    on_read();
  }
  return count;
}

size_t TestVm::send(std::span<const wire::Bytes> frames) {
  if (is_stalled) {
    return 0;
  }
  frames = frames.first(std::min(frames.size(), free_buffer_count));
  free_buffer_count -= frames.size();
  std::ranges::transform(frames, std::back_inserter(received_frames), to_buffer);
  return frames.size();
}

size_t TestFleet::Host::receive(std::span<datapath::InboundPacket> packets) {
  size_t count = 0;
  for (; count < packets.size() && !inbox.empty(); inbox.pop_front()) {
    const Datagram& datagram = taken_datagrams.emplace_back(std::move(inbox.front()));
    packets[count++] = {datagram.payload, get_address(datagram.source), datagram.source_port,
                        datagram.format, datagram.ecn};
  }
  read_count += count;
  return count;
}

size_t TestFleet::Host::send(std::span<const datapath::OutboundPacket> packets) {
  for (const datapath::OutboundPacket& packet : packets) {
    Datagram datagram = {
        .source = index,
        .destination = static_cast<int>(packet.destination - get_address(0)),
        .format = packet.format,
        .payload = Buffer(packet.header.begin(), packet.header.begin() + packet.header_size),
        .source_port = static_cast<uint16_t>(wire::kFirstLanePort + packet.lane),
        .ecn = static_cast<uint8_t>(packet.traffic_class & wire::kEcnMask),
        .dscp = static_cast<uint8_t>(packet.traffic_class >> 2),
        .sent_at = fleet.now_};
    datagram.payload.insert(datagram.payload.end(), packet.body.begin(), packet.body.end());
    fleet.sent_datagrams.push_back(datagram);
    TestLink& link = fleet.get_link(index, datagram.destination);
    if (!wire::has_format(link.blocked_formats, packet.format) &&
        wire::kOuterHeaderSize + datagram.payload.size() <= link.mtu &&
        (!link.filter || link.filter(datagram))) {
      Time& arrival = link.last_arrivals[packet.format][packet.lane];
      arrival = std::max(arrival, fleet.now_ + link.delays[packet.format] +
                                      link.extra_lane_delays[packet.format][packet.lane]);
      fleet.in_flight_.emplace(arrival, std::move(datagram));
    }
  }
  return 0;
}

std::span<const datapath::UplinkError> TestFleet::Host::receive_errors() {
  taken_errors = std::exchange(queued_errors, {});
  return taken_errors;
}

void TestFleet::Host::on_too_big(datapath::VmKey /*vm*/, wire::Bytes headers,
                                 uint32_t /*frame_size*/, uint32_t ip_mtu) {
  too_big_events.push_back({to_buffer(headers), ip_mtu, false});
}

void TestFleet::Host::on_suspected_too_big(datapath::VmKey /*vm*/, wire::Bytes headers,
                                           uint32_t /*frame_size*/, uint32_t ip_mtu) {
  too_big_events.push_back({to_buffer(headers), ip_mtu, true});
}

TestFleet::TestFleet(int host_count, schema::Stage stage, size_t hold_capacity_bytes,
                     Time start_time)
    : now_(start_time), hold_capacity_bytes_(hold_capacity_bytes) {
  schema::TableUpdate update;
  for (int host = 0; host < host_count; ++host) {
    hosts_.push_back(std::make_unique<Host>(*this, host));
    restart_host(host);
    set_stage(host, stage);
    update.add_hosts()->set_address(get_address(host));
  }
  apply_tables(update);
  set_network(kVni);
  advance(10s);
}

void TestFleet::apply_tables(const schema::TableUpdate& update) {
  table_updates_.push_back(update);
  for (const auto& host : hosts_) {
    host->engine->apply_tables(update);
  }
}

void TestFleet::set_network(uint32_t vni, schema::Network network) {
  network.set_vni(vni);
  schema::TableUpdate update;
  *update.add_networks() = std::move(network);
  apply_tables(update);
}

TestVm& TestFleet::add_vm(int host, const std::vector<uint32_t>& tags, uint32_t vni,
                          wire::MacAddress mac) {
  TestVm& vm = vms_.emplace_back();
  vm.host = host;
  vm.vni = vni;
  vm.mac = mac != 0 ? mac : 0x020000000000 + vms_.size();
  schema::TableUpdate update;
  schema::Vm& entry = *update.add_vms();
  entry.set_vni(vni);
  entry.set_mac(vm.mac);
  entry.set_host_address(get_address(host));
  entry.mutable_tags()->Assign(tags.begin(), tags.end());
  apply_tables(update);
  vm.port_id = get_engine(host).attach_port({vni, vm.mac}, vm);
  return vm;
}

void TestFleet::set_stage(int host, schema::Stage stage) {
  schema::Assignment assignment;
  assignment.set_stage(stage);
  get_engine(host).set_assignment(assignment);
}

void TestFleet::reboot_host(int host, wire::CodecTable codecs) {
  get_host(host).runtime_record = std::make_shared<protocol::RuntimeRecord>();
  restart_host(host, codecs);
}

void TestFleet::hand_over(int host, const std::function<void(state::Engine&)>& edit_state) {
  std::string state = get_engine(host).export_state();
  if (state::Engine saved; edit_state && saved.ParseFromString(state)) {
    edit_state(saved);
    state = saved.SerializeAsString();
  }
  restart_host(host);
  get_engine(host).import_state(state);
}

void TestFleet::restart_host(int host, wire::CodecTable codecs) {
  Host& state = get_host(host);
  state.runtime_record->start_recording(now());
  state.shared_state = std::make_shared<datapath::SharedState>();
  state.engine = std::make_unique<datapath::Engine>(
      datapath::EngineConfig{.address = get_address(host),
                             .codecs = codecs,
                             .control_keys = {kKey},
                             .incarnation = ++start_count_,
                             .dscp_classes = state.dscp_classes,
                             .hold_capacity_bytes = hold_capacity_bytes_,
                             .shared_state = state.shared_state,
                             .runtime_record = state.runtime_record,
                             .crash_log = state.crash_log,
                             .is_starting = state.is_starting,
                             .shares_kernel_port = state.shares_kernel_port},
      *this, state, state);
  // As in a snapshot, each VM appears only with its last entry.
  std::set<datapath::VmKey> listed_vms;
  const auto is_replaced = [&](const schema::Vm& vm) {
    return !listed_vms.insert({vm.vni(), vm.mac()}).second;
  };
  std::vector<schema::TableUpdate> updates = table_updates_;
  for (size_t index = updates.size(); index-- > 0;) {
    auto& vms = *updates[index].mutable_vms();
    vms.erase(std::remove_if(vms.begin(), vms.end(), is_replaced), vms.end());
  }
  schema::TableUpdate tables;
  for (const schema::TableUpdate& update : updates) {
    tables.MergeFrom(update);
  }
  state.engine->apply_tables(tables);
  for (TestVm& vm : vms_) {
    if (vm.host == host) {
      vm.port_id = state.engine->attach_port({vm.vni, vm.mac}, vm);
    }
  }
}

void TestFleet::send_frame(TestVm& vm, Buffer frame) {
  vm.queued_frames.push_back(std::move(frame));
  get_engine(vm.host).poll_port(vm.port_id);
}

void TestFleet::inject_datagram(const Datagram& datagram) {
  get_host(datagram.destination).inbox.push_back(datagram);
  run_engines();
}

void TestFleet::inject_error(datapath::UplinkError::Kind kind, const Datagram& datagram,
                             uint16_t mtu) {
  const Buffer quote = datagram.payload;
  get_host(datagram.source)
      .queued_errors.push_back({kind, get_address(datagram.destination),
                                static_cast<uint8_t>(datagram.source_port % wire::kLaneCount),
                                datagram.format, quote, mtu});
  get_engine(datagram.source).poll_uplink();
}

void TestFleet::run_engines() {
  for (const auto& host : hosts_) {
    if (host->is_paused) {
      continue;
    }
    while (!host->inbox.empty()) {
      host->engine->poll_uplink();
    }
    if (host->engine->get_next_deadline() <= now_) {
      host->engine->run_timers();
    }
  }
}

void TestFleet::advance(Duration duration) {
  const Time end = now_ + duration;
  while (now_ < end) {
    Time next = in_flight_.empty() ? end : std::min(end, in_flight_.begin()->first);
    for (const auto& host : hosts_) {
      next = host->is_paused ? next : std::min(next, host->engine->get_next_deadline());
    }
    now_ = std::min(end, std::max(next, now_ + 1us));
    while (!in_flight_.empty() && in_flight_.begin()->first <= now_) {
      Datagram datagram = std::move(in_flight_.extract(in_flight_.begin()).mapped());
      get_host(datagram.destination).inbox.push_back(std::move(datagram));
    }
    run_engines();
  }
}

}  // namespace overlay::testing
