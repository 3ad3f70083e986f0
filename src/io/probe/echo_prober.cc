#include "io/probe/echo_prober.h"

#include <netinet/ip.h>
#include <netinet/ip_icmp.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <random>

#include "common/system_error.h"
#include "io/probe/probe_socket.h"
#include "wire/checksum.h"

namespace overlay::io {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kRetransmitInterval = std::chrono::milliseconds(20);

}  // namespace

EchoProber::EchoProber(uint32_t source_address)
    : socket_(open_probe_socket(IPPROTO_ICMP, source_address)), round_id_(std::random_device()()) {
  const int is_enabled = 1;
  common::check_system_call(
      setsockopt(socket_.get(), IPPROTO_IP, IP_PKTINFO, &is_enabled, sizeof is_enabled),
      "enable IP_PKTINFO on the ICMP socket");
}

std::set<uint32_t> EchoProber::probe_peers(const std::set<uint32_t>& peers,
                                           std::chrono::nanoseconds timeout) {
  ++round_id_;
  std::set<uint32_t> pending_peers = peers;
  auto retransmit_time = Clock::now();
  for (const auto deadline = retransmit_time + timeout;
       !pending_peers.empty() && Clock::now() < deadline;) {
    if (Clock::now() >= retransmit_time) {
      std::ranges::for_each(pending_peers, [this](uint32_t peer) { send_request(peer); });
      retransmit_time = Clock::now() + kRetransmitInterval;
    }
    pollfd descriptor{.fd = socket_.get(), .events = POLLIN};
    poll(&descriptor, 1, kRetransmitInterval.count());
    for (const uint32_t peer : receive_replies()) {
      pending_peers.erase(peer);
    }
  }
  std::set<uint32_t> responsive_peers = peers;
  std::erase_if(responsive_peers, [&](uint32_t peer) { return pending_peers.contains(peer); });
  return responsive_peers;
}

void EchoProber::send_request(uint32_t peer) {
  std::array<uint8_t, 8> request{ICMP_ECHO};
  std::memcpy(&request[4], &round_id_, sizeof round_id_);
  wire::store_big_endian(&request[2], wire::compute_checksum(request));
  send_to_peer(socket_, peer, request);
}

std::set<uint32_t> EchoProber::receive_replies() {
  std::set<uint32_t> peers;
  struct {
    iphdr ip;
    icmphdr icmp;
  } reply{};
  iovec buffer{&reply, sizeof reply};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  while (true) {
    msghdr message{.msg_iov = &buffer,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
    const ssize_t size = recvmsg(socket_.get(), &message, 0);
    if (size < 0) {
      return peers;
    }
    if (size == sizeof reply && reply.ip.ihl == 5 && reply.icmp.type == ICMP_ECHOREPLY &&
        std::memcmp(&reply.icmp.un.echo, &round_id_, sizeof round_id_) == 0) {
      peers.insert(ntohl(reply.ip.saddr));
      in_pktinfo arrival{};
      std::memcpy(&arrival, CMSG_DATA(CMSG_FIRSTHDR(&message)), sizeof arrival);
      arrival_ifindexes_.insert(arrival.ipi_ifindex);
    }
  }
}

}  // namespace overlay::io
