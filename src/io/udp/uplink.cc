#include "io/udp/uplink.h"

#include <fmt/format.h>

#include <ctime>
// <linux/errqueue.h> needs timespec.
#include <linux/errqueue.h>

#include "io/error_list.h"
#include "io/export.h"
#include "io/input_watch.h"
#include "io/socket_option.h"
#include "io/udp/ipsec_guard.h"
#include "io/udp/kernel_settings.h"
#include "io/udp/neighbor_hold.h"
#include "io/udp/receiver.h"
#include "io/udp/sender.h"
#include "io/udp/socket.h"
#include "io/udp/virtual_link.h"

namespace overlay::io::udp {
namespace {

uint16_t get_bound_port(int socket) {
  sockaddr_in address = {};
  socklen_t size = sizeof(address);
  ::getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

/// Kernel VXLAN sends no run, so only GRO makes one of its packets.
Framing get_kernel_framing(LinkType link_type) {
  if (link_type == LinkType::kPhysical) {
    return Framing::kRun;
  }
  return link_type == LinkType::kVirtual ? Framing::kOnePacket : Framing::kUnknown;
}

static_assert(wire::kFormatCount <= 2, "a backlog token has 32 bits for each format");

class UdpUplink final : public Uplink {
 public:
  /// Takes the sockets that `reader` has, if it is not null, and opens the others.
  UdpUplink(const UplinkConfig& config, uint32_t worker_index, ExportReader* reader);

  /// Has no effect unless a classifier can lead the kernel's port to this uplink.
  void join_arrival_order(const UplinkConfig& config, const std::shared_ptr<ArrivalOrder>& order,
                          uint32_t worker_index);

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override {
    receive_watch_.clear();
    error_watches_.clear();
    ipsec_guard_.stop();
    neighbor_hold_.stop();
    prepare_sender_change();
  }
  bool enable_notifications() override;
  void disable_notifications() override { receive_watch_.disarm(); }
  ExportedDevice export_device() const override;
  std::string export_position() const override;
  void import_position(const std::string& position) override;
  std::vector<DeviceCounter> get_counters() const override;
  DeviceHealth check_health() override {
    return {.error = settings_ ? settings_->refresh_settings() : "",
            .partial_error = ipsec_guard_.get_error()};
  }
  void prepare_sender_change() override {
    neighbor_hold_.release_queues();
    sender_.restore_sockets();
  }
  int get_vxlan_socket() const override;

  size_t receive(std::span<datapath::InboundPacket> packets) override;
  void release() override;
  size_t send(std::span<const datapath::OutboundPacket> packets) override;
  bool has_queued_packets(wire::Ipv4Address destination) const override {
    return neighbor_hold_.has_packets(destination);
  }
  std::span<const datapath::UplinkError> receive_errors() override { return errors_.take_errors(); }
  uint64_t mark_backlog() override;
  bool is_backlog_read(uint64_t token) const override;
  uint64_t get_overflow_count() const override;
  double get_receive_queue_usage() const override;
  bool accepts_offloaded_packets() const override { return !may_receive_aggregates_; }
  void set_kernel_host_predicate(const HostPredicate& predicate) override;

 private:
  void open_lanes(wire::Ipv4Address address, uint32_t worker_index, ExportReader* reader);
  void read_errors(uint8_t lane);

  state::UplinkIdentity identity_;
  /// A kernel's inner aggregates can reach the sockets, and no classifier splits them.
  bool may_receive_aggregates_ = false;
  /// Only worker 0 has them.
  std::optional<KernelSettings> settings_;
  LaneSockets lane_sockets_;
  Sender sender_;
  NeighborHold neighbor_hold_;
  IpsecGuard ipsec_guard_;
  /// By format. Null for a format that is not in the build.
  std::array<std::unique_ptr<Receiver>, wire::kFormatCount> receivers_;
  size_t next_format_ = 0;
  state::UdpPosition imported_position_;
  ErrorList errors_;
  uint64_t send_drop_count_ = 0;
  DeviceCallbacks callbacks_;
  /// Both are empty while the uplink is stopped.
  InputWatch receive_watch_;
  std::vector<Poller::Watch> error_watches_;
};

UdpUplink::UdpUplink(const UplinkConfig& config, uint32_t worker_index, ExportReader* reader)
    : identity_(make_identity(config)),
      sender_(config.address, lane_sockets_,
              std::get<UdpUplinkConfig>(config.device).segmentation_offload,
              std::get<UdpUplinkConfig>(config.device).may_have_fast_path(),
              std::get<UdpUplinkConfig>(config.device).shares_vxlan_port()),
      neighbor_hold_(config.address, sender_),
      ipsec_guard_(config.address, lane_sockets_) {
  const state::UdpUplink& state =
      reader != nullptr ? reader->get_state().udp_uplink() : state::UdpUplink::default_instance();
  if (reader != nullptr) {
    check_identity(state.identity(), config);
  }
  const auto& device = std::get<UdpUplinkConfig>(config.device);
  // The classifier of an adopted host splits aggregates before they reach a socket.
  const LinkType link_type =
      device.shares_vxlan_port() ? LinkType::kPhysical : find_link_type(config.address);
  may_receive_aggregates_ = link_type != LinkType::kPhysical;
  for (const wire::Format format : wire::kFormats) {
    if (!wire::has_format(config.formats, format)) {
      continue;
    }
    const uint16_t port = wire::is_kernel_format(format) ? device.get_vxlan_receive_port()
                                                         : wire::get_udp_port(format);
    common::FileDescriptor socket;
    if (reader != nullptr && format < state.receive_sockets_size()) {
      socket = reader->take_optional_descriptor(state.receive_sockets(format));
    }
    // The classifier, and on another host the peers, would still send to the previous port.
    if (socket && state.generation() == wire::kGeneration && wire::is_kernel_format(format) &&
        get_bound_port(socket.get()) != port) {
      throw std::runtime_error(
          fmt::format("a handover cannot change vxlan_receive_port from {} to {}; restart instead",
                      get_bound_port(socket.get()), port));
    }
    const Framing kernel_framing =
        wire::is_kernel_format(format) ? get_kernel_framing(link_type) : Framing::kRun;
    // A process of another generation had another format in this slot.
    if (!socket || get_bound_port(socket.get()) != port) {
      // Without UDP_GRO, Linux splits runs and aggregates itself. An inherited socket keeps the
      // option, because its queued runs would lose their segment size.
      socket =
          open_receive_socket(config.address, port, worker_index, config.worker_count,
                              device.segmentation_offload && kernel_framing != Framing::kUnknown);
    }
    if (device.shares_vxlan_port()) {
      // A classifier marks its punts there.
      set_socket_option(socket.get(), IPPROTO_IP, IP_RECVTTL, 1);
    }
    receivers_[format] =
        std::make_unique<Receiver>(std::move(socket), format, ShareFilter::load_filter());
    // A classifier sends no aggregate to a host that withholds kOffloadedPackets, and a NIC splits
    // those for other hosts.
    receivers_[format]->set_framing(
        device.shares_vxlan_port() ? Framing::kRun : Framing::kWirePackets, kernel_framing);
  }
  open_lanes(config.address, worker_index, reader);
  if (worker_index == 0) {
    settings_.emplace(config.address);
  }
}

void UdpUplink::join_arrival_order(const UplinkConfig& config,
                                   const std::shared_ptr<ArrivalOrder>& order,
                                   uint32_t worker_index) {
  const auto& device = std::get<UdpUplinkConfig>(config.device);
  if (config.worker_count == 1 || !device.shares_vxlan_port()) {
    return;
  }
  for (const auto& receiver : receivers_) {
    if (receiver && get_bound_port(receiver->get_socket().get()) == device.vxlan_receive_port) {
      receiver->join_arrival_order(order, worker_index);
    }
  }
}

void UdpUplink::set_kernel_host_predicate(const HostPredicate& predicate) {
  for (const wire::Format format : wire::kFormats) {
    if (receivers_[format] && may_receive_aggregates_ && wire::is_kernel_format(format)) {
      receivers_[format]->set_kernel_host_predicate(predicate);
    }
  }
}

int UdpUplink::get_vxlan_socket() const {
  const std::optional<wire::Format> format = find_format(wire::get_vxlan_port());
  return format && receivers_[*format] ? receivers_[*format]->get_socket().get() : -1;
}

void UdpUplink::open_lanes(wire::Ipv4Address address, uint32_t worker_index, ExportReader* reader) {
  for (int index = 0; index < std::ssize(lane_sockets_); ++index) {
    LaneSocket& lane = lane_sockets_[index];
    lane.port = wire::kFirstLanePort + worker_index * wire::kLaneCount + index;
    if (reader != nullptr) {
      const auto take_socket = [&](const auto& references) {
        return reader->take_optional_descriptor(index < references.size() ? references[index] : 0);
      };
      lane.error_receiver = take_socket(reader->get_state().udp_uplink().lane_error_receivers());
      lane.sender = take_socket(reader->get_state().udp_uplink().lane_senders());
    }
    open_lane_socket(address, lane);
  }
}

void UdpUplink::start(Poller& poller, DeviceCallbacks callbacks) {
  callbacks_ = std::move(callbacks);
  neighbor_hold_.start(poller);
  ipsec_guard_.start(poller);
  for (const auto& receiver : receivers_) {
    if (receiver) {
      receiver->start_filter();
      receive_watch_.add_descriptor(poller, receiver->get_socket().get(), Poller::Trigger::kLevel,
                                    callbacks_.on_readable);
    }
  }
  for (size_t lane = 0; lane < lane_sockets_.size(); ++lane) {
    if (const common::FileDescriptor& socket = lane_sockets_[lane].error_receiver) {
      error_watches_.push_back(
          poller.watch_descriptor(socket.get(), Poller::Trigger::kErrorOnly, [this, lane] {
            read_errors(lane);
            callbacks_.on_readable();
          }));
    }
  }
}

void UdpUplink::read_errors(uint8_t lane) {
  const int socket = lane_sockets_[lane].error_receiver.get();
  for (size_t count = 0; count < ErrorList::kCapacity; ++count) {
    std::array<uint8_t, ErrorList::kMaxQuoteSize> quote;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(sock_extended_err) + sizeof(sockaddr_in))>
        control;
    sockaddr_in destination = {};
    iovec vector = {quote.data(), quote.size()};
    msghdr message = {&destination,   sizeof(destination), &vector, 1,
                      control.data(), control.size()};
    const ssize_t size = ::recvmsg(socket, &message, MSG_ERRQUEUE);
    if (size < 0) {
      // An error that did not fit into the queue would keep the socket ready forever.
      int pending_error = 0;
      socklen_t error_size = sizeof(pending_error);
      ::getsockopt(socket, SOL_SOCKET, SO_ERROR, &pending_error, &error_size);
      return;
    }
    sock_extended_err error = {};
    if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
      std::memcpy(&error, CMSG_DATA(header), sizeof(error));
    }
    if (error.ee_origin == SO_EE_ORIGIN_ICMP) {
      errors_.add_error({error.ee_type, error.ee_code, ntohl(destination.sin_addr.s_addr),
                         ntohs(destination.sin_port), lane, std::span(quote).first(size),
                         static_cast<uint16_t>(error.ee_info)});
    }
  }
}

bool UdpUplink::enable_notifications() {
  receive_watch_.arm();
  return std::ranges::none_of(receivers_, [](const auto& receiver) {
    return receiver && receiver->has_buffered_packets();
  });
}

size_t UdpUplink::receive(std::span<datapath::InboundPacket> packets) {
  // The formats take turns, so that neither starves the other.
  for (size_t attempt = 0; attempt < receivers_.size(); ++attempt) {
    const auto& receiver = receivers_[next_format_++ % receivers_.size()];
    if (const size_t count = receiver ? receiver->receive(packets) : 0) {
      receive_watch_.count_packets(count);
      return count;
    }
  }
  return 0;
}

void UdpUplink::release() {
  for (const auto& receiver : receivers_) {
    if (receiver) {
      receiver->release_packets();
    }
  }
}

size_t UdpUplink::send(std::span<const datapath::OutboundPacket> packets) {
  if (receive_watch_.is_empty()) {
    send_drop_count_ += packets.size();
    return packets.size();
  }
  const std::span allowed_packets = ipsec_guard_.filter_packets(packets);
  const uint64_t hold_drop_count = neighbor_hold_.get_drop_count();
  const size_t refused_count = neighbor_hold_.send(allowed_packets);
  send_drop_count_ += refused_count;
  return packets.size() - allowed_packets.size() + neighbor_hold_.get_drop_count() -
         hold_drop_count + refused_count;
}

uint64_t UdpUplink::mark_backlog() {
  uint64_t token = 0;
  for (const wire::Format format : wire::kFormats) {
    if (receivers_[format]) {
      token |= uint64_t{receivers_[format]->mark_backlog()} << 32 * format;
    }
  }
  if (!is_backlog_read(token)) {
    callbacks_.on_readable();  // Only a read can find that a socket is empty.
  }
  return token;
}

bool UdpUplink::is_backlog_read(uint64_t token) const {
  return std::ranges::all_of(wire::kFormats, [&](wire::Format format) {
    return !receivers_[format] || receivers_[format]->is_backlog_read(token >> 32 * format);
  });
}

ExportedDevice UdpUplink::export_device() const {
  ExportWriter writer;
  state::UdpUplink& state = *writer.get_state().mutable_udp_uplink();
  *state.mutable_identity() = identity_;
  state.set_generation(wire::kGeneration);
  for (const LaneSocket& lane : lane_sockets_) {
    state.add_lane_error_receivers(writer.add_descriptor(lane.error_receiver));
    state.add_lane_senders(writer.add_descriptor(lane.sender));
  }
  for (const auto& receiver : receivers_) {
    state.add_receive_sockets(receiver ? writer.add_descriptor(receiver->get_socket()) : 0);
  }
  return writer.finish_export();
}

std::string UdpUplink::export_position() const {
  state::UdpPosition position;
  for (const auto& receiver : receivers_) {
    if (receiver) {
      receiver->suspend_filter();
      receiver->export_buffered_packets(position);
    }
  }
  return position.SerializeAsString();
}

void UdpUplink::import_position(const std::string& position) {
  if (!imported_position_.ParseFromString(position)) {
    throw std::runtime_error("the exported position of the UDP uplink is malformed");
  }
  for (const auto& receiver : receivers_) {
    if (receiver) {
      receiver->import_buffered_packets(imported_position_);
    }
  }
}

uint64_t UdpUplink::get_overflow_count() const {
  uint64_t overflow_count = 0;
  for (const auto& receiver : receivers_) {
    overflow_count += receiver ? receiver->get_overflow_count() : 0;
  }
  return overflow_count;
}

double UdpUplink::get_receive_queue_usage() const {
  double usage = 0;
  for (const auto& receiver : receivers_) {
    usage = std::max(usage, receiver ? receiver->get_queue_usage() : 0);
  }
  return usage;
}

std::vector<DeviceCounter> UdpUplink::get_counters() const {
  uint64_t over_share_count = 0;
  for (const auto& receiver : receivers_) {
    over_share_count += receiver ? receiver->get_over_share_count() : 0;
  }
  return {{"drop_send_failed", send_drop_count_},
          {"drop_receive_socket", get_overflow_count()},
          {"frames_over_share", over_share_count},
          {"drop_unresolved_neighbor", neighbor_hold_.get_drop_count()},
          {"drop_unprotected", ipsec_guard_.get_drop_count()}};
}

}  // namespace

std::vector<std::unique_ptr<Uplink>> make_uplinks(const UplinkConfig& config,
                                                  std::vector<ExportedDevice> exported) {
  std::vector<std::unique_ptr<Uplink>> uplinks;
  const auto arrival_order = std::make_shared<ArrivalOrder>();
  for (uint32_t index = 0; index < config.worker_count; ++index) {
    std::optional<ExportReader> reader;
    if (!exported.empty()) {
      reader.emplace(std::move(exported[index]), state::Device::kUdpUplink);
    }
    auto uplink = std::make_unique<UdpUplink>(config, index, reader ? &*reader : nullptr);
    uplink->join_arrival_order(config, arrival_order, index);
    uplinks.push_back(std::move(uplink));
  }
  return uplinks;
}

}  // namespace overlay::io::udp
