#include "io/udp/uplink.h"

#include <ctime>
// <linux/errqueue.h> needs timespec.
#include <linux/errqueue.h>
#include <poll.h>

#include "io/error_list.h"
#include "io/export.h"
#include "io/input_watch.h"
#include "io/udp/arp_queue.h"
#include "io/udp/receiver.h"
#include "io/udp/sender.h"
#include "io/udp/socket.h"

namespace overlay::io::udp {
namespace {

static_assert(wire::kFormatCount <= 2, "a backlog token has 32 bits for each format");

/// How often the lane sockets are checked for errors while they are not watched. A busy worker
/// dispatches events at the same interval.
constexpr std::chrono::microseconds kErrorCheckInterval(40);

class UdpUplink final : public Uplink {
 public:
  /// Takes the sockets that `reader` has, if it is not null, and opens the others.
  UdpUplink(const UplinkConfig& config, uint32_t worker_index, ExportReader* reader);

  void start(Poller& poller, DeviceCallbacks callbacks) override;
  void stop() override {
    receive_watch_.clear();
    error_watch_.clear();
  }
  bool enable_notifications() override;
  void disable_notifications() override {
    receive_watch_.disarm();
    error_watch_.disarm();
  }
  ExportedDevice export_device() const override;
  std::string export_position() const override;
  void import_position(const std::string& position) override;
  std::vector<DeviceCounter> get_counters() const override;

  size_t receive(std::span<datapath::InboundPacket> packets) override;
  void release() override {}
  size_t send(std::span<const datapath::OutboundPacket> packets) override;
  std::span<const datapath::UplinkError> receive_errors() override;
  uint64_t mark_backlog() override;
  bool is_backlog_read(uint64_t token) const override;

 private:
  void poll_lane_errors();
  void read_errors(uint8_t lane);

  state::UplinkIdentity identity_;
  LaneSockets lane_sockets_;
  Sender sender_;
  /// By format. Null for a format that is not in the build.
  std::array<std::unique_ptr<Receiver>, wire::kFormatCount> receivers_;
  size_t next_format_ = 0;
  state::UdpPosition imported_position_;
  ErrorList errors_;
  uint64_t send_drop_count_ = 0;
  DeviceCallbacks callbacks_;
  /// Both are empty while the uplink is stopped.
  InputWatch receive_watch_;
  InputWatch error_watch_;
  std::chrono::steady_clock::time_point next_error_check_time_;
};

UdpUplink::UdpUplink(const UplinkConfig& config, uint32_t worker_index, ExportReader* reader)
    : identity_(make_identity(config)),
      sender_(lane_sockets_, std::get<UdpUplinkConfig>(config.device).segmentation_offload) {
  const state::UdpUplink& state =
      reader != nullptr ? reader->get_state().udp_uplink() : state::UdpUplink::default_instance();
  if (reader != nullptr) {
    check_identity(state.identity(), config);
  }
  // Lane ports come first: unlike SO_REUSEPORT sockets, they fail if another daemon is running.
  for (int lane = 0; lane < std::ssize(lane_sockets_); ++lane) {
    const uint16_t port = wire::kFirstLanePort + worker_index * wire::kLaneCount + lane;
    lane_sockets_[lane] = reader != nullptr && lane < state.lane_sockets_size()
                              ? reader->take_descriptor(state.lane_sockets(lane))
                              : open_lane_socket(config.address, port);
  }
  for (const wire::Format format : wire::kFormats) {
    if (!wire::has_format(config.formats, format)) {
      continue;
    }
    common::FileDescriptor socket;
    if (reader != nullptr && format < state.receive_sockets_size()) {
      socket = reader->take_optional_descriptor(state.receive_sockets(format));
    }
    if (!socket) {
      const auto& device = std::get<UdpUplinkConfig>(config.device);
      const uint16_t port =
          format == wire::kVxlan ? device.vxlan_receive_port : wire::kFormatInfo[format].udp_port;
      socket = open_receive_socket(config.address, port, worker_index, config.worker_count,
                                   device.segmentation_offload);
    }
    receivers_[format] = std::make_unique<Receiver>(std::move(socket), format);
  }
}

void UdpUplink::start(Poller& poller, DeviceCallbacks callbacks) {
  callbacks_ = std::move(callbacks);
  for (const auto& receiver : receivers_) {
    if (receiver) {
      receive_watch_.add_descriptor(poller, receiver->get_socket().get(), Poller::Trigger::kLevel,
                                    callbacks_.on_readable);
    }
  }
  for (size_t lane = 0; lane < lane_sockets_.size(); ++lane) {
    error_watch_.add_descriptor(poller, lane_sockets_[lane].get(), Poller::Trigger::kErrorOnly,
                                [this, lane] {
                                  read_errors(lane);
                                  callbacks_.on_readable();
                                });
  }
}

std::span<const datapath::UplinkError> UdpUplink::receive_errors() {
  if (error_watch_.is_suspended()) {
    if (const auto now = std::chrono::steady_clock::now(); now >= next_error_check_time_) {
      next_error_check_time_ = now + kErrorCheckInterval;
      poll_lane_errors();
    }
  }
  return errors_.take_errors();
}

void UdpUplink::poll_lane_errors() {
  std::array<pollfd, wire::kLaneCount> descriptors;
  std::ranges::transform(lane_sockets_, descriptors.begin(),
                         [](const auto& socket) { return pollfd{.fd = socket.get()}; });
  ::poll(descriptors.data(), descriptors.size(), 0);
  for (size_t lane = 0; lane < descriptors.size(); ++lane) {
    if ((descriptors[lane].revents & POLLERR) != 0) {
      read_errors(lane);
    }
  }
}

void UdpUplink::read_errors(uint8_t lane) {
  const int socket = lane_sockets_[lane].get();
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
                         ntohs(destination.sin_port), lane, std::span(quote).first(size)});
    }
  }
}

bool UdpUplink::enable_notifications() {
  receive_watch_.arm();
  error_watch_.arm();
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

size_t UdpUplink::send(std::span<const datapath::OutboundPacket> packets) {
  error_watch_.count_packets(packets.size());
  const size_t drop_count = error_watch_.is_empty() ? packets.size() : sender_.send(packets);
  send_drop_count_ += drop_count;
  return drop_count;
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
  for (const common::FileDescriptor& socket : lane_sockets_) {
    state.add_lane_sockets(writer.add_descriptor(socket));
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

std::vector<DeviceCounter> UdpUplink::get_counters() const {
  uint64_t overflow_count = 0;
  for (const auto& receiver : receivers_) {
    overflow_count += receiver ? receiver->get_overflow_count() : 0;
  }
  return {{"drop_send_failed", send_drop_count_}, {"drop_receive_socket", overflow_count}};
}

}  // namespace

std::vector<std::unique_ptr<Uplink>> make_uplinks(const UplinkConfig& config,
                                                  std::vector<ExportedDevice> exported) {
  limit_arp_queue_time(config.address);
  std::vector<std::unique_ptr<Uplink>> uplinks;
  for (uint32_t index = 0; index < config.worker_count; ++index) {
    std::optional<ExportReader> reader;
    if (!exported.empty()) {
      reader.emplace(std::move(exported[index]), state::Device::kUdpUplink);
    }
    uplinks.push_back(std::make_unique<UdpUplink>(config, index, reader ? &*reader : nullptr));
  }
  return uplinks;
}

}  // namespace overlay::io::udp
