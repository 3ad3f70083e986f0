#include "io/udp/neighbor_hold.h"

#include <linux/net_tstamp.h>
#include <linux/rtnetlink.h>
#include <netlink/attr.h>
#include <netlink/msg.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>

#include "io/netlink.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"
#include "wire/udp_port.h"

namespace overlay::io::udp {
namespace {

using datapath::OutboundPacket;

/// A failed resolution discards the probe, and only the next packet starts another.
constexpr timespec kProbeInterval = {.tv_nsec = 100'000'000};
constexpr size_t kMaxInvalidNeighborCount = 65536;
/// The epoll data of the monitor and the timer. That of a probe socket is its destination.
constexpr uint64_t kMonitorKey = uint64_t{1} << 32;
constexpr uint64_t kTimerKey = kMonitorKey + 1;

void add_to_epoll(int epoll, int descriptor, uint32_t events, uint64_t key) {
  epoll_event event = {.events = events, .data = {.u64 = key}};
  common::check_system_call(::epoll_ctl(epoll, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

bool has_timestamp(int socket) {
  msghdr message = {};
  return ::recvmsg(socket, &message, MSG_ERRQUEUE) >= 0;
}

}  // namespace

NeighborHold::NeighborHold(wire::Ipv4Address address, Sender& sender)
    : address_(address),
      sender_(sender),
      monitor_(subscribe_netlink(NETLINK_ROUTE, RTMGRP_NEIGH)),
      timer_(common::check_descriptor(::timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK),
                                      "create timerfd")),
      epoll_(common::check_descriptor(::epoll_create1(EPOLL_CLOEXEC), "create epoll")) {
  // The bridges' forwarding entries are in the same group.
  attach_socket_filter(
      monitor_.get(), SO_ATTACH_FILTER,
      {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, NLMSG_HDRLEN + offsetof(ndmsg, ndm_family)),
       BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, AF_BRIDGE, 0, 1), BPF_STMT(BPF_RET | BPF_K, 0),
       BPF_STMT(BPF_RET | BPF_K, UINT32_MAX)});
  add_to_epoll(epoll_.get(), monitor_.get(), EPOLLIN, kMonitorKey);
  add_to_epoll(epoll_.get(), timer_.get(), EPOLLIN, kTimerKey);
}

void NeighborHold::start(Poller& poller) {
  watch_ =
      poller.watch_descriptor(epoll_.get(), Poller::Trigger::kLevel, [this] { handle_events(); });
}

size_t NeighborHold::send(std::span<const OutboundPacket> packets) {
  if (queues_.empty() &&
      std::ranges::none_of(packets, [this](const auto& packet) { return needs_test(packet); })) {
    return sender_.send(packets);
  }
  batch_.clear();
  std::ranges::copy_if(packets, std::back_inserter(batch_),
                       [this](const auto& packet) { return !hold_packet(packet); });
  return sender_.send(batch_);
}

bool NeighborHold::hold_packet(const OutboundPacket& packet) {
  auto entry = queues_.find(packet.destination);
  if (entry == queues_.end()) {
    if (!needs_test(packet)) {
      return false;
    }
    common::FileDescriptor probe_socket = send_probe(packet.destination);
    if (!probe_socket) {
      resolved_destinations_.insert(packet.destination);
      return false;
    }
    entry =
        queues_.emplace(packet.destination, Queue{.probe_socket = std::move(probe_socket)}).first;
    if (queues_.size() == 1) {
      update_timer();
    }
  }
  Queue& queue = entry->second;
  if (queue.byte_count + packet.body.size() + sizeof(HeldPacket) > kMaxQueueBytes) {
    ++drop_count_;
    return true;
  }
  queue.byte_count += packet.body.size() + sizeof(HeldPacket);
  queue.packets.push_back({packet, {packet.body.begin(), packet.body.end()}, Clock::now()});
  return true;
}

// Each probe has another source port, so a dead one of several next hops delays only until the
// next.
common::FileDescriptor NeighborHold::send_probe(wire::Ipv4Address destination) const {
  try {
    common::FileDescriptor socket = create_socket();
    set_socket_option<int>(
        socket.get(), SOL_SOCKET, SO_TIMESTAMPING,
        SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_SOFTWARE | SOF_TIMESTAMPING_OPT_TSONLY);
    bind_socket(socket.get(), address_, 0);
    const sockaddr_in peer = make_socket_address(destination, wire::get_vxlan_port());
    common::check_system_call(::sendto(socket.get(), nullptr, 0, 0,
                                       reinterpret_cast<const sockaddr*>(&peer), sizeof peer),
                              "send a neighbor probe");
    if (has_timestamp(socket.get())) {
      return {};
    }
    add_to_epoll(epoll_.get(), socket.get(), EPOLLONESHOT, destination);
    return socket;
  } catch (const std::system_error&) {
    // The frames then get the kernel's own treatment, and are counted if it refuses them too.
    return {};
  }
}

void NeighborHold::handle_events() {
  std::array<epoll_event, 64> events;
  const int count = ::epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
    if (event.data.u64 == kMonitorKey) {
      read_neighbor_changes();
    } else if (event.data.u64 == kTimerKey) {
      repeat_probes();
    } else if (const auto entry = queues_.find(event.data.u64);
               entry != queues_.end() && has_timestamp(entry->second.probe_socket.get())) {
      finish_queue(entry->first);
    }
  }
}

void NeighborHold::read_neighbor_changes() {
  alignas(nlmsghdr) std::array<char, 1024> buffer;
  auto* message = reinterpret_cast<nlmsghdr*>(buffer.data());
  while (true) {
    const ssize_t size = ::recv(monitor_.get(), buffer.data(), buffer.size(), 0);
    if (size < 0 && errno != ENOBUFS) {
      return;
    }
    const nlattr* attribute = size > 0 && ::nlmsg_ok(message, static_cast<int>(size)) != 0
                                  ? ::nlmsg_find_attr(message, sizeof(ndmsg), NDA_DST)
                                  : nullptr;
    if (attribute == nullptr || invalid_neighbors_.size() > kMaxInvalidNeighborCount) {
      invalid_neighbors_.clear();
      resolved_destinations_.clear();
      continue;
    }
    const std::string neighbor(static_cast<const char*>(::nla_data(attribute)),
                               ::nla_len(attribute));
    const uint16_t state = static_cast<const ndmsg*>(::nlmsg_data(message))->ndm_state;
    if (message->nlmsg_type == RTM_NEWNEIGH && (state & (NUD_FAILED | NUD_INCOMPLETE)) == 0) {
      invalid_neighbors_.erase(neighbor);
    } else if (invalid_neighbors_.insert(neighbor).second) {
      resolved_destinations_.clear();
    }
  }
}

void NeighborHold::repeat_probes() {
  uint64_t expiration_count = 0;
  std::ignore = ::read(timer_.get(), &expiration_count, sizeof expiration_count);
  std::vector<wire::Ipv4Address> resolved;
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    auto& [destination, queue] = *entry;
    // The probe follows these packets, so its timestamp proves that they have left too.
    release_packets(queue, Clock::now() - kMaxUnleasedTime);
    if (std::ranges::none_of(queue.packets,
                             [](const HeldPacket& held) { return held.packet.is_unleased; })) {
      release_packets(queue, Clock::time_point::max());
      queues_.erase(entry++);
      continue;
    }
    queue.probe_socket = send_probe(destination);
    if (!queue.probe_socket) {
      resolved.push_back(destination);
    }
    ++entry;
  }
  std::ranges::for_each(resolved, std::bind_front(&NeighborHold::finish_queue, this));
  update_timer();
}

void NeighborHold::release_packets(Queue& queue, Clock::time_point held_until) {
  const Clock::time_point now = Clock::now();
  const auto end = std::ranges::find_if(
      queue.packets, [&](const HeldPacket& held) { return held.held_at > held_until; });
  batch_.clear();
  for (auto entry = queue.packets.begin(); entry != end; ++entry) {
    HeldPacket& held = *entry;
    queue.byte_count -= held.body.size() + sizeof(HeldPacket);
    held.packet.body = held.body;
    if (held.packet.is_unleased || now - held.held_at <= kMaxLeasedTime) {
      batch_.push_back(held.packet);
    } else {
      ++drop_count_;
    }
  }
  drop_count_ += sender_.send(batch_);
  queue.packets.erase(queue.packets.begin(), end);
}

void NeighborHold::finish_queue(wire::Ipv4Address destination) {
  release_packets(queues_.extract(destination).mapped(), Clock::time_point::max());
  resolved_destinations_.insert(destination);
}

void NeighborHold::release_queues() {
  for (auto& [destination, queue] : queues_) {
    release_packets(queue, Clock::time_point::max());
  }
  queues_.clear();
}

void NeighborHold::update_timer() const {
  const itimerspec timeout = {.it_value = queues_.empty() ? timespec{} : kProbeInterval};
  ::timerfd_settime(timer_.get(), 0, &timeout, nullptr);
}

}  // namespace overlay::io::udp
