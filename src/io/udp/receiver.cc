#include "io/udp/receiver.h"

#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include <thread>

#include "common/system_error.h"
#include "wire/headers.h"

namespace overlay::io::udp {
namespace {

/// Less than the socket memory of an empty datagram.
constexpr uint32_t kBacklogUnitSize = 256;

uint32_t get_later_position(uint32_t first, uint32_t second) {
  return static_cast<int32_t>(first - second) > 0 ? first : second;
}

}  // namespace

Receiver::Receiver(common::FileDescriptor socket, wire::Format format,
                   std::optional<ShareFilter> share_filter)
    : socket_(std::move(socket)), format_(format), share_filter_(std::move(share_filter)) {
  messages_.reserve(kMessageCount);
  for (size_t index = 0; index < kMessageCount; ++index) {
    Slot& slot = slots_[index];
    slot.vector = {buffers_.get() + index * kBufferSize, kBufferSize};
    headers_[index].msg_hdr = {.msg_name = &slot.source,
                               .msg_namelen = sizeof(slot.source),
                               .msg_iov = &slot.vector,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
}

void Receiver::join_arrival_order(std::shared_ptr<ArrivalOrder> order, uint32_t worker_index) {
  order->add_socket(worker_index, socket_.get());
  arrival_order_ = std::move(order);
  worker_index_ = worker_index;
}

void Receiver::start_filter() {
  if (share_filter_) {
    share_filter_->attach_to_socket(socket_.get());
  }
}

void Receiver::suspend_filter() const {
  if (share_filter_) {
    share_filter_->get_account().suspend_enforcing();
  }
}

bool Receiver::is_in_arrival_order(wire::Bytes payload, bool is_oldest) {
  const uint32_t phase =
      payload.size() < sizeof(uint32_t)
          ? wire::kNoArrivalPhase
          : wire::load_big_endian<uint32_t>(payload.data()) & wire::kArrivalPhaseMask;
  if (!is_oldest) {
    return arrival_order_->is_open(phase);
  }
  const bool is_open = arrival_order_->try_open_phase(worker_index_, phase);
  if (!is_open) {
    std::this_thread::yield();  // The other worker may need this CPU.
  }
  return is_open;
}

void Receiver::release_packets() {
  if (arrival_order_) {
    arrival_order_->set_holding(worker_index_, has_buffered_packets());
  }
}

size_t Receiver::receive(std::span<datapath::InboundPacket> packets) {
  if (!has_buffered_packets()) {
    read_socket(kMessageCount);
    finish_messages();
  }
  return take_packets(packets);
}

size_t Receiver::receive_unbuffered(std::span<datapath::InboundPacket> packets) {
  read_socket(std::min(packets.size(), kMessageCount));
  return take_packets(packets);
}

size_t Receiver::take_packets(std::span<datapath::InboundPacket> packets) {
  size_t count = 0;
  while (count < packets.size() && has_buffered_packets()) {
    auto& [packet, segment_size] = messages_[next_message_];
    if (arrival_order_ && !is_in_arrival_order(packet.payload, count == 0)) [[unlikely]] {
      break;
    }
    const size_t size = std::min(segment_size, packet.payload.size());
    packets[count] = packet;
    packets[count++].payload = packet.payload.first(size);
    packet.payload = packet.payload.subspan(size);
    next_message_ += packet.payload.empty() ? 1 : 0;
  }
  if (!has_buffered_packets()) {
    position_ = read_position_;
  }
  if (count == 0) {
    release_packets();
  }
  return count;
}

void Receiver::read_socket(size_t max_count) {
  if (arrival_order_) {
    arrival_order_->set_holding(worker_index_, true);
  }
  messages_.clear();
  next_message_ = 0;
  const int32_t charged_cost = share_filter_ ? share_filter_->get_account().get_total_cost() : 0;
  const int count = ::recvmmsg(socket_.get(), headers_.data(), max_count, 0, nullptr);
  const bool is_empty = count < 0 ? errno == EAGAIN : count < static_cast<int>(max_count);
  for (int index = 0; index < count; ++index) {
    messages_.push_back(parse_message(headers_[index]));
    read_position_ += 1 + headers_[index].msg_len / kBacklogUnitSize;
    headers_[index].msg_hdr.msg_controllen = slots_[index].control.size();
  }
  marked_position_ = get_later_position(marked_position_, read_position_);
  if (is_empty) {
    read_position_ = marked_position_;
  }
  if (share_filter_) {
    const int32_t remaining_cost = charged_cost - credit_messages();
    if (is_empty) {
      share_filter_->get_account().on_queue_empty(remaining_cost);
    }
  }
}

Framing Receiver::get_framing(const datapath::InboundPacket& packet) const {
  if (wire::is_lane_port(packet.source_port)) {
    // A VXLAN device's `srcport` range can include these ports, and the tables can lag.
    return is_kernel_host_ && is_kernel_host_(packet.source) ? Framing::kUnknown : lane_framing_;
  }
  // GRO needs NAPI, so the link may have got GRO since the start.
  return kernel_framing_ == Framing::kOnePacket && share_filter_ &&
                 share_filter_->get_account().has_napi_packets()
             ? Framing::kUnknown
             : kernel_framing_;
}

void Receiver::finish_messages() {
  split_aggregates_.clear();
  for (size_t index = 0; index < messages_.size(); ++index) {
    auto& [packet, segment_size] = messages_[index];
    const size_t size = packet.payload.size();
    const DatagramRun run =
        finish_packets({{buffers_.get() + index * kBufferSize, size}, segment_size}, format_,
                       get_framing(packet), split_aggregates_);
    packet.payload = run.bytes;
    segment_size = run.segment_size;
  }
}

int32_t Receiver::credit_messages() {
  ShareAccount& account = share_filter_->get_account();
  int32_t total_cost = 0;
  for (const auto& [packet, segment_size] : messages_) {
    const size_t size = packet.payload.size();
    const int32_t cost =
        get_datagram_cost(size, size <= segment_size ? 1 : (size + segment_size - 1) / segment_size,
                          account.has_napi_packets());
    account.credit_packet(size < kMinTunnelHeaderSize
                              ? 0
                              : wire::load_big_endian<uint32_t>(&packet.payload[kVniOffset]) >> 8,
                          cost);
    total_cost += cost;
  }
  account.finish_batch();
  return total_cost;
}

Receiver::Message Receiver::parse_message(mmsghdr& header) const {
  const auto& source = *static_cast<const sockaddr_in*>(header.msg_hdr.msg_name);
  const auto* data = static_cast<const uint8_t*>(header.msg_hdr.msg_iov->iov_base);
  Message message = {
      {{data, header.msg_len}, ntohl(source.sin_addr.s_addr), ntohs(source.sin_port), format_, 0},
      header.msg_len};
  for (cmsghdr* control = CMSG_FIRSTHDR(&header.msg_hdr); control != nullptr;
       control = CMSG_NXTHDR(&header.msg_hdr, control)) {
    if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TOS) {
      message.packet.ecn = *CMSG_DATA(control) & wire::kEcnMask;
    } else if (control->cmsg_level == IPPROTO_IP && control->cmsg_type == IP_TTL) {
      int ttl = 0;
      std::memcpy(&ttl, CMSG_DATA(control), sizeof(ttl));
      message.packet.ttl = ttl;
    } else if (control->cmsg_level == IPPROTO_UDP && control->cmsg_type == UDP_GRO) {
      int segment_size = 0;
      std::memcpy(&segment_size, CMSG_DATA(control), sizeof(segment_size));
      message.segment_size = segment_size > 0 ? segment_size : header.msg_len;
    }
  }
  return message;
}

uint32_t Receiver::get_memory_statistic(int index) const {
  std::array<uint32_t, SK_MEMINFO_VARS> values = {};
  socklen_t size = sizeof(values);
  common::check_system_call(
      ::getsockopt(socket_.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size),
      "read socket memory statistics");
  return values[index];
}

uint32_t Receiver::mark_backlog() {
  const uint32_t queued_size = get_memory_statistic(SK_MEMINFO_RMEM_ALLOC);
  const uint32_t token = read_position_ + (queued_size + kBacklogUnitSize - 1) / kBacklogUnitSize;
  marked_position_ = get_later_position(marked_position_, token);
  return token;
}

uint64_t Receiver::get_overflow_count() const { return get_memory_statistic(SK_MEMINFO_DROPS); }

uint64_t Receiver::get_over_share_count() const {
  return share_filter_ ? share_filter_->get_account().get_dropped_frame_count() : 0;
}

double Receiver::get_queue_usage() const {
  if (share_filter_) {
    return static_cast<double>(share_filter_->get_account().get_total_cost()) /
           ShareFilter::kMaxNetworkCost;
  }
  return static_cast<double>(get_memory_statistic(SK_MEMINFO_RMEM_ALLOC)) /
         get_memory_statistic(SK_MEMINFO_RCVBUF);
}

void Receiver::export_buffered_packets(state::UdpPosition& position) const {
  for (size_t index = next_message_; index < messages_.size(); ++index) {
    const auto& [packet, segment_size] = messages_[index];
    state::UdpMessage& message = *position.add_messages();
    message.set_payload(packet.payload.data(), packet.payload.size());
    message.set_segment_size(segment_size);
    message.set_source(packet.source);
    message.set_source_port(packet.source_port);
    message.set_format(packet.format);
    message.set_ecn(packet.ecn);
  }
}

void Receiver::import_buffered_packets(const state::UdpPosition& position) {
  messages_.clear();
  next_message_ = 0;
  for (const state::UdpMessage& message : position.messages()) {
    if (message.format() == format_ && message.segment_size() > 0) {
      const wire::Bytes payload(reinterpret_cast<const uint8_t*>(message.payload().data()),
                                message.payload().size());
      messages_.push_back({{payload, message.source(), static_cast<uint16_t>(message.source_port()),
                            format_, static_cast<uint8_t>(message.ecn() & wire::kEcnMask)},
                           message.segment_size()});
      position_ = read_position_ - 1;  // Earlier tokens cover these packets too.
    }
  }
  release_packets();
}

}  // namespace overlay::io::udp
