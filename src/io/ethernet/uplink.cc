// The uplink that builds and parses Ethernet, IPv4 and UDP itself.
//
// A link delivers whatever the network sends it, so a worker passes packets that belong to another
// worker through that worker's mailbox. One path always takes the same link and the same mailbox,
// which keeps its order.
//
// A backlog token must cover all links and mailboxes. Tokens come from one shared counter. A worker
// with links that sees a new token marks them, reads them up to those marks, and then posts the
// token, behind the packets, to the mailbox of each worker that waits for one.
#include "io/ethernet/uplink.h"

#include <sys/timerfd.h>

#include "common/system_error.h"
#include "io/error_list.h"
#include "io/ethernet/adapter.h"
#include "io/ethernet/mailbox.h"
#include "io/ethernet/transmitter.h"
#include "io/ethernet/tunnel_parser.h"
#include "io/tap/fragment_buffer.h"

namespace overlay::io::ethernet {
namespace {

using datapath::InboundPacket;
using wire::load_big_endian;

struct SharedState {
  UplinkConfig config;
  /// The newest one. Each uplink changes to it in reopen_device().
  std::shared_ptr<Adapter> adapter;
  std::vector<Mailbox> mailboxes;
  std::atomic<uint64_t> latest_token = 0;
  /// By worker: no less than the latest token that it has taken.
  std::array<std::atomic<uint64_t>, wire::kMaxWorkerCount> awaited_tokens = {};
  /// An unmanaged host's kernel fragments the packets that exceed its uplink's MTU.
  tap::FragmentBuffer fragments{tap::FragmentBuffer::Role::kUplink};
};

const EthernetConfig& get_ethernet_config(const UplinkConfig& config) {
  const auto* xdp = std::get_if<XdpUplinkConfig>(&config.device);
  return xdp != nullptr ? xdp->ethernet : std::get<VhostUserUplinkConfig>(config.device).ethernet;
}

std::unique_ptr<Adapter> make_adapter(const UplinkConfig& config, ExportReader* reader) {
  return std::holds_alternative<XdpUplinkConfig>(config.device)
             ? make_xdp_adapter(config, reader)
             : make_vhost_user_adapter(config, reader);
}

class EthernetUplink final : public Uplink {
 public:
  EthernetUplink(std::shared_ptr<SharedState> shared, uint32_t worker_index);

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override;
  bool enable_notifications() override;
  void disable_notifications() override;
  ExportedDevice export_device() const override;
  uint64_t get_generation() const override;
  std::string export_position() const override;
  void import_position(const std::string& position) override;
  std::vector<DeviceCounter> get_counters() const override;
  DeviceHealth check_health() override;
  void reopen_device() override;
  bool is_congested() const override { return transmitter_.is_congested(); }
  bool is_stalled() const override { return transmitter_.is_stalled(); }
  bool is_saturated() const override { return transmitter_.is_saturated(); }
  protocol::Time get_expired_until() const override { return transmitter_.get_expired_until(); }

  size_t receive(std::span<InboundPacket> packets) override;
  bool has_backlog() const override {
    return !backlogged_links_.empty() || !taken_frames_.is_empty();
  }
  void release() override;
  size_t send(std::span<const datapath::OutboundPacket> packets) override;
  std::span<const datapath::UplinkError> receive_errors() override { return errors_.take_errors(); }
  uint64_t mark_backlog() override;
  bool is_backlog_read(uint64_t token) const override;
  bool is_waiting_for_workers(uint64_t token) const override {
    return read_token_ >= token && taken_frames_.is_empty() && !is_backlog_read(token);
  }
  uint64_t get_overflow_count() const override;

 private:
  enum class Origin : bool { kLink, kMailbox };

  size_t select_transmit_link() const {
    return adapter_->transmit_links[worker_index_ % adapter_->transmit_links.size()];
  }
  Link& get_transmit_link() const { return *adapter_->links[transmit_link_index_]; }
  void select_own_links();
  size_t receive_from_link(Link& link, std::span<InboundPacket> packets);
  size_t receive_from_mailbox(std::span<InboundPacket> packets);
  /// Returns true if `frame` is a tunnel packet for this worker.
  bool parse_frame(wire::Bytes frame, Origin origin, InboundPacket& packet);
  void handle_other_frame(wire::Bytes frame, Origin origin);
  void handle_arp(wire::Bytes frame, Origin origin);
  void handle_icmp(wire::Bytes frame, wire::Bytes icmp);
  void advance_backlog_marks();
  /// Posts the staged frames and `read_token_` to each other worker whose index `is_selected`.
  void post_to_workers(auto is_selected) {
    for (uint32_t index = 0; index < worker_count_; ++index) {
      if (index != worker_index_ && is_selected(index)) {
        shared_->mailboxes[index].post_frames(staged_frames_[index], worker_index_, read_token_);
      }
    }
  }
  bool has_links(uint32_t worker_index) const { return worker_index < adapter_->links.size(); }
  void schedule_timer();
  Mailbox& get_mailbox() const { return shared_->mailboxes[worker_index_]; }

  std::shared_ptr<SharedState> shared_;
  std::shared_ptr<Adapter> adapter_;
  uint32_t worker_index_;
  uint32_t worker_count_;
  size_t transmit_link_index_;
  wire::FormatSet formats_;
  HostIdentity host_;
  std::vector<Link*> links_;
  Transmitter transmitter_;
  ErrorList errors_;
  uint64_t invalid_count_ = 0;

  /// Indexes `links_`. One past their end is the mailbox.
  size_t next_source_ = 0;
  Link* unreleased_link_ = nullptr;
  /// The links whose last read returned a full batch.
  std::vector<const Link*> backlogged_links_;
  /// By worker: frames that await a post to its mailbox.
  std::vector<FrameQueue> staged_frames_;
  FrameQueue taken_frames_;
  /// Those that the latest batch from a link has completed.
  std::vector<datapath::OwnedFrame> reassembled_frames_;

  /// The token to which `link_marks_` belong, and the latest one whose marks have been read.
  uint64_t marked_token_ = 0;
  uint64_t read_token_ = 0;
  std::vector<uint64_t> link_marks_;
  /// The other workers' tokens that follow `taken_frames_`, and those that precede them.
  Mailbox::Tokens taken_tokens_ = {};
  Mailbox::Tokens read_tokens_ = {};

  common::FileDescriptor timer_;
  bool is_timer_scheduled_ = false;
  DeviceCallbacks callbacks_;
  /// Empty while the uplink is stopped.
  std::vector<Poller::Watch> watches_;
};

EthernetUplink::EthernetUplink(std::shared_ptr<SharedState> shared, uint32_t worker_index)
    : shared_(std::move(shared)),
      adapter_(shared_->adapter),
      worker_index_(worker_index),
      worker_count_(shared_->config.worker_count),
      transmit_link_index_(select_transmit_link()),
      formats_(shared_->config.formats),
      host_{shared_->adapter->mac, shared_->config.address},
      transmitter_(get_ethernet_config(shared_->config), host_, worker_index, get_transmit_link()),
      staged_frames_(worker_count_),
      timer_(common::check_descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC),
                                      "create timerfd")) {
  select_own_links();
}

void EthernetUplink::select_own_links() {
  links_.clear();
  backlogged_links_.clear();
  for (size_t index = worker_index_; index < adapter_->links.size(); index += worker_count_) {
    links_.push_back(adapter_->links[index].get());
  }
  link_marks_.resize(links_.size());
}

DeviceHealth EthernetUplink::check_health() {
  if (shared_->adapter->update_transmit_links()) {
    return {"the interface's MAC address or active members changed", true};
  }
  DeviceHealth health = shared_->adapter->check_health();
  if (health.needs_reopen) {
    try {
      shared_->adapter = shared_->adapter->make_replacement(shared_->config);
    } catch (const std::runtime_error& error) {
      return {error.what()};
    }
  }
  return health;
}

void EthernetUplink::reopen_device() {
  adapter_ = shared_->adapter;
  host_.mac = adapter_->mac;
  select_own_links();
  transmit_link_index_ = select_transmit_link();
  transmitter_.replace_link(get_transmit_link(), host_.mac);
  marked_token_ = read_token_;  // The marks were positions in the previous links.
}

void EthernetUplink::start(Poller& poller, DeviceCallbacks callbacks) {
  callbacks_ = std::move(callbacks);
  if (worker_index_ == 0) {
    adapter_->activate();
  }
  for (Link* link : links_) {
    link->start(poller, {callbacks_.on_readable, callbacks_.on_readable});
  }
  watches_.push_back(poller.watch_descriptor(get_mailbox().get_descriptor(), Poller::Trigger::kEdge,
                                             callbacks_.on_readable));
  watches_.push_back(poller.watch_descriptor(timer_.get(), Poller::Trigger::kEdge, [this] {
    is_timer_scheduled_ = false;
    transmitter_.run_timers();
    schedule_timer();
    callbacks_.on_readable();
  }));
  schedule_timer();
}

void EthernetUplink::stop() {
  watches_.clear();
  for (Link* link : links_) {
    link->stop();
  }
}

void EthernetUplink::schedule_timer() {
  if (transmitter_.has_queued_frames() && !is_timer_scheduled_) [[unlikely]] {
    const itimerspec timeout = {.it_value = {0, Transmitter::kTimerInterval.count()}};
    common::check_system_call(::timerfd_settime(timer_.get(), 0, &timeout, nullptr), "set timerfd");
    is_timer_scheduled_ = true;
  }
}

bool EthernetUplink::enable_notifications() {
  // Only the owner of a link hears that it has space again.
  const bool owns_transmit_link = transmit_link_index_ % worker_count_ == worker_index_;
  if (!get_transmit_link().retry_transmission()) {
    return false;
  }
  if (is_congested() &&
      (!owns_transmit_link || !get_transmit_link().request_space_notification())) {
    return false;
  }
  return std::ranges::all_of(links_, &Link::enable_notifications) && taken_frames_.is_empty() &&
         get_mailbox().enable_notifications() &&
         (links_.empty() || read_token_ == shared_->latest_token);
}

void EthernetUplink::disable_notifications() {
  std::ranges::for_each(links_, &Link::disable_notifications);
}

size_t EthernetUplink::send(std::span<const datapath::OutboundPacket> packets) {
  if (watches_.empty()) {
    return packets.size();
  }
  const size_t drop_count = transmitter_.send_packets(packets);
  schedule_timer();
  if (is_congested()) [[unlikely]] {
    callbacks_.on_readable();  // The next enable_notifications() asks to hear of free space.
  }
  return drop_count;
}

size_t EthernetUplink::receive(std::span<InboundPacket> packets) {
  transmitter_.flush_backlog();
  packets = packets.first(std::min(packets.size(), datapath::kBatchSize));
  const size_t source_count = links_.size() + (worker_count_ > 1 ? 1 : 0);
  size_t count = 0;
  for (size_t attempt = 0; attempt < source_count && count == 0; ++attempt) {
    next_source_ = next_source_ + 1 < source_count ? next_source_ + 1 : 0;
    count = next_source_ < links_.size() ? receive_from_link(*links_[next_source_], packets)
                                         : receive_from_mailbox(packets);
  }
  advance_backlog_marks();
  schedule_timer();
  return count;
}

[[gnu::flatten]] bool EthernetUplink::parse_frame(wire::Bytes frame, Origin origin,
                                                  InboundPacket& packet) {
  const wire::Bytes ip_packet = frame.subspan(wire::kEthernetHeaderSize);
  const std::optional<wire::UdpDatagram> datagram =
      load_big_endian<uint16_t>(&frame[12]) == wire::kEtherTypeIpv4
          ? wire::parse_ipv4_udp(ip_packet)
          : std::nullopt;
  if (!datagram || datagram->ip.destination != host_.address) [[unlikely]] {
    handle_other_frame(frame, origin);
    return false;
  }
  const std::optional<wire::Format> format = find_format(datagram->destination_port);
  if (!format || !wire::has_format(formats_, *format)) [[unlikely]] {
    if (format) {
      transmitter_.send_port_unreachable(wire::load_mac(&frame[6]), datagram->ip.source,
                                         ip_packet.first(datagram->ip.total_size));
    }
    return false;
  }
  if (worker_count_ > 1 && origin == Origin::kLink) {
    const uint32_t worker_index =
        wire::select_receive_worker(datagram->ip.source, datagram->source_port, worker_count_);
    if (worker_index != worker_index_) {
      staged_frames_[worker_index].append_copy(frame);
      return false;
    }
  }
  packet = {datagram->payload, datagram->ip.source, datagram->source_port, *format,
            static_cast<uint8_t>(datagram->ip.traffic_class & wire::kEcnMask)};
  return true;
}

size_t EthernetUplink::receive_from_link(Link& link, std::span<InboundPacket> packets) {
  std::erase(backlogged_links_, &link);
  if (worker_count_ > 1 && std::ranges::any_of(shared_->mailboxes, &Mailbox::is_full)) {
    return 0;
  }
  std::array<wire::Bytes, datapath::kBatchSize> frames;
  const size_t frame_count = link.receive(std::span(frames).first(packets.size()));
  if (frame_count == 0) {
    return 0;
  }
  if (frame_count == packets.size()) {
    backlogged_links_.push_back(&link);
  }
  size_t count = 0;
  reassembled_frames_.clear();
  shared_->fragments.count_frames(frame_count);
  TunnelParser parser(host_.address, formats_, worker_index_, worker_count_);
  for (const wire::Bytes frame : std::span(frames).first(frame_count)) {
    if (parser.parse_plain_frame(frame, count, packets[count])) [[likely]] {
      ++count;
      continue;
    }
    const size_t reassembled_count = reassembled_frames_.size();
    if (parse_frame(frame, Origin::kLink, packets[count]) ||
        (reassembled_frames_.size() != reassembled_count &&
         parse_frame(reassembled_frames_.back(), Origin::kLink, packets[count]))) {
      ++count;
    }
  }
  const size_t corrupt_count = parser.remove_corrupt_packets(packets.first(count));
  invalid_count_ += corrupt_count;
  count -= corrupt_count;
  post_to_workers([this](uint32_t index) { return !staged_frames_[index].is_empty(); });
  unreleased_link_ = &link;
  if (count == 0) {
    release();
  }
  return count;
}

size_t EthernetUplink::receive_from_mailbox(std::span<InboundPacket> packets) {
  if (taken_frames_.is_empty()) {
    get_mailbox().take_frames(taken_frames_, taken_tokens_);
  }
  size_t count = 0;
  for (; count < packets.size() && !taken_frames_.is_empty(); taken_frames_.remove_oldest(1)) {
    count += parse_frame(taken_frames_.get_frame(0), Origin::kMailbox, packets[count]) ? 1 : 0;
  }
  if (taken_frames_.is_empty()) {
    read_tokens_ = taken_tokens_;
  }
  return count;
}

void EthernetUplink::release() {
  if (unreleased_link_ != nullptr) {
    std::exchange(unreleased_link_, nullptr)->release();
  }
}

[[gnu::noinline]] void EthernetUplink::handle_other_frame(wire::Bytes frame, Origin origin) {
  const auto ether_type = load_big_endian<uint16_t>(&frame[12]);
  if (ether_type == wire::kEtherTypeArp) {
    handle_arp(frame, origin);
  }
  if (ether_type != wire::kEtherTypeIpv4) {
    return;
  }
  const wire::Bytes packet = frame.subspan(wire::kEthernetHeaderSize);
  const std::optional<wire::Ipv4Header> ip = wire::parse_ipv4_header(packet);
  if (ip && ip->destination != host_.address) {
    return;
  }
  const bool is_valid = ip && ip->total_size <= packet.size();
  if (is_valid && ip->protocol == wire::kProtocolUdp &&
      (ip->fragment_field & (wire::kMoreFragments | wire::kFragmentOffsetMask)) != 0) {
    shared_->fragments.add_fragment(
        frame, std::chrono::steady_clock::now(), [this](wire::Bytes datagram) {
          reassembled_frames_.emplace_back(datagram.begin(), datagram.end());
          return true;
        });
  } else if (!is_valid || ip->protocol == wire::kProtocolUdp) {
    ++invalid_count_;  // parse_frame() has refused any whole UDP datagram that arrives here.
  } else if (ip->protocol == wire::kProtocolIcmp) {
    handle_icmp(frame, packet.first(ip->total_size).subspan(ip->header_size));
  }
}

void EthernetUplink::handle_arp(wire::Bytes frame, Origin origin) {
  const std::optional<ArpPacket> arp = parse_arp_packet(frame.subspan(wire::kEthernetHeaderSize));
  if (!arp || arp->sender_address == host_.address) {
    return;
  }
  transmitter_.learn_neighbor(*arp);
  if (origin == Origin::kMailbox) {
    return;
  }
  if (arp->operation == kArpRequest && arp->target_address == host_.address) {
    transmitter_.send_arp_reply(*arp);
  }
  for (uint32_t index = 0; index < worker_count_; ++index) {
    if (index != worker_index_) {
      staged_frames_[index].append_copy(frame);
    }
  }
}

void EthernetUplink::handle_icmp(wire::Bytes frame, wire::Bytes icmp) {
  if (icmp.size() < wire::kIcmpHeaderSize || wire::compute_checksum(icmp) != 0) {
    ++invalid_count_;
    return;
  }
  const wire::Bytes quote = icmp.subspan(wire::kIcmpHeaderSize);
  const std::optional<wire::Ipv4Header> ip = wire::parse_ipv4_header(quote);
  if (!ip || ip->source != host_.address || ip->protocol != wire::kProtocolUdp ||
      quote.size() < ip->header_size + wire::kUdpHeaderSize) {
    return;
  }
  const wire::Bytes udp = quote.subspan(ip->header_size);
  const uint16_t port_index = load_big_endian<uint16_t>(udp.data()) - wire::kFirstLanePort;
  const uint32_t worker_index = port_index / wire::kLaneCount;
  if (worker_index == worker_index_) {
    errors_.add_error({icmp[0], icmp[1], ip->destination, load_big_endian<uint16_t>(&udp[2]),
                       static_cast<uint8_t>(port_index % wire::kLaneCount),
                       udp.subspan(wire::kUdpHeaderSize), load_big_endian<uint16_t>(&icmp[6])});
  } else if (worker_index < worker_count_) {
    staged_frames_[worker_index].append_copy(frame);
  }
}

uint64_t EthernetUplink::mark_backlog() {
  // A worker that sees the new token must also see that this one waits for it.
  std::atomic<uint64_t>& awaited_token = shared_->awaited_tokens[worker_index_];
  awaited_token = UINT64_MAX;
  const uint64_t token = awaited_token = ++shared_->latest_token;
  post_to_workers([this](uint32_t index) { return has_links(index); });  // Wakes them.
  advance_backlog_marks();
  if (!is_backlog_read(token)) {
    callbacks_.on_readable();
  }
  return token;
}

void EthernetUplink::advance_backlog_marks() {
  const uint64_t latest_token = shared_->latest_token;
  // A stopped link cannot see its backlog.
  while (read_token_ != latest_token && !watches_.empty()) {
    if (marked_token_ == read_token_) {
      marked_token_ = latest_token;
      std::ranges::transform(links_, link_marks_.begin(), &Link::mark_backlog);
    }
    if (!std::ranges::equal(links_, link_marks_, &Link::is_backlog_read)) {
      return;
    }
    const uint64_t previous_token = std::exchange(read_token_, marked_token_);
    post_to_workers([&](uint32_t index) {
      return !links_.empty() && shared_->awaited_tokens[index] > previous_token;
    });
  }
}

bool EthernetUplink::is_backlog_read(uint64_t token) const {
  for (uint32_t index = 0; index < worker_count_; ++index) {
    if (has_links(index) && (index == worker_index_ ? read_token_ : read_tokens_[index]) < token) {
      return false;
    }
  }
  return true;
}

// Any link can have this worker's packets.
uint64_t EthernetUplink::get_overflow_count() const {
  uint64_t count = 0;
  for (const auto& link : adapter_->links) {
    count += link->get_overflow_count();
  }
  return count;
}

ExportedDevice EthernetUplink::export_device() const {
  ExportWriter writer;
  state::EthernetUplink& state = *writer.get_state().mutable_ethernet_uplink();
  *state.mutable_identity() = make_identity(shared_->config);
  if (worker_index_ == 0) {
    adapter_->export_state(state, writer);
  }
  return writer.finish_export();
}

uint64_t EthernetUplink::get_generation() const {
  uint64_t generation = 0;
  for (const auto& link : adapter_->links) {
    generation += link->get_generation();
  }
  return generation;
}

std::string EthernetUplink::export_position() const {
  state::EthernetPosition position;
  transmitter_.export_position(position);
  for (FrameQueue queue : {taken_frames_, get_mailbox().copy_frames()}) {
    for (; !queue.is_empty(); queue.remove_oldest(1)) {
      position.add_inbound(queue.get_frame(0).data(), queue.get_frame(0).size());
    }
  }
  if (worker_index_ == 0) {
    adapter_->freeze();
    state::TapPort fragments;
    shared_->fragments.remove_expired_datagrams(std::chrono::steady_clock::now());
    shared_->fragments.export_fragments(fragments);
    position.mutable_held_fragments()->Swap(fragments.mutable_held_fragments());
  }
  return position.SerializeAsString();
}

void EthernetUplink::import_position(const std::string& position) {
  state::EthernetPosition state;
  if (!state.ParseFromString(position)) {
    throw std::runtime_error("the exported position of the Ethernet uplink is malformed");
  }
  transmitter_.import_position(state);
  state::TapPort fragments;
  fragments.mutable_held_fragments()->Swap(state.mutable_held_fragments());
  shared_->fragments.import_fragments(fragments, std::chrono::steady_clock::now());
  for (const std::string& frame : state.inbound()) {
    if (frame.size() < wire::kEthernetHeaderSize || worker_count_ == 1) {
      throw std::runtime_error("the exported position of the uplink has an invalid inbound frame");
    }
    taken_frames_.append_copy({reinterpret_cast<const uint8_t*>(frame.data()), frame.size()});
  }
}

std::vector<DeviceCounter> EthernetUplink::get_counters() const {
  std::vector<DeviceCounter> counters = {{"drop_invalid_packet", invalid_count_}};
  if (worker_index_ == 0) {
    counters.push_back({"drop_incomplete_datagram", shared_->fragments.get_drop_count()});
  }
  transmitter_.append_counters(counters);
  for (const Link* link : links_) {
    link->append_counters(counters);
  }
  return counters;
}

}  // namespace

std::vector<std::unique_ptr<Uplink>> make_uplinks(const UplinkConfig& config,
                                                  std::vector<ExportedDevice> exported) {
  std::optional<ExportReader> reader;
  if (!exported.empty()) {
    reader.emplace(std::move(exported[0]), state::Device::kEthernetUplink);
    check_identity(reader->get_state().ethernet_uplink().identity(), config);
  }
  auto shared = std::make_shared<SharedState>();
  shared->config = config;
  shared->adapter = make_adapter(config, reader ? &*reader : nullptr);
  shared->mailboxes = std::vector<Mailbox>(config.worker_count);
  std::vector<std::unique_ptr<Uplink>> uplinks;
  for (uint32_t index = 0; index < config.worker_count; ++index) {
    uplinks.push_back(std::make_unique<EthernetUplink>(shared, index));
  }
  return uplinks;
}

}  // namespace overlay::io::ethernet
