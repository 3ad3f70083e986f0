#include "bridge/socket_redirect.h"

#include <fcntl.h>

#include <thread>

#include "bridge/bpf_object.h"
#include "bridge/packet_hold.h"
#include "io/socket_option.h"
#include "io/udp/socket.h"

OVERLAY_EMBED_FILE(socket_redirect_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

using common::check_descriptor;
using common::check_system_call;

constexpr std::string_view kOperation = "redirect VXLAN's UDP port to overlayd's socket";
/// 40 ms at 100 Gbit/s.
constexpr size_t kHoldCapacityBytes = size_t{512} << 20;

uint32_t get_state_map_id(const Steering& steering) {
  return get_map_id(open_map(steering.get_ingress_program(), "state_map").get());
}

uint64_t get_socket_cookie(int socket) {
  uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  check_system_call(getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &size), kOperation);
  return cookie;
}

}  // namespace

SocketRedirect::SocketRedirect(Steering& steering, int socket)
    : state_map_id_(get_state_map_id(steering)), socket_cookie_(get_socket_cookie(socket)) {
  const BpfObject object({socket_redirect_object_begin, socket_redirect_object_end},
                         {steering.get_ingress_program()}, kOperation);
  const common::FileDescriptor lookup_program = object.open_program("overlay_lookup");
  socket_map_ = open_map(lookup_program.get(), "socket_map");
  const uint32_t key = 0;
  const uint64_t value = socket;
  check_system_call(bpf_map_update_elem(socket_map_.get(), &key, &value, BPF_ANY), kOperation);
  const auto network_namespace =
      check_descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC), kOperation);
  lookup_link_ = check_descriptor(
      bpf_link_create(lookup_program.get(), network_namespace.get(), BPF_SK_LOOKUP, nullptr),
      kOperation);

  filter_program_ = object.open_program("overlay_select");
  if (steering.get_owner() == kOwnerDaemon) {
    open_raw_socket(steering.get_state().host_address);
    return;
  }
  Netlink netlink;
  const Destinations destinations(steering);
  PacketHold hold(netlink, steering, destinations, kHoldCapacityBytes);
  hold.close_gate(kHostHoldIndex);
  std::this_thread::sleep_for(PacketHold::kSoftirqDelay);
  open_raw_socket(steering.get_state().host_address);
}

void SocketRedirect::open_raw_socket(wire::Ipv4Address host_address) {
  raw_socket_ = check_descriptor(
      ::socket(AF_INET, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, IPPROTO_UDP), kOperation);
  // The address can be missing for a time, as while its device is replaced.
  io::set_socket_option(raw_socket_.get(), IPPROTO_IP, IP_FREEBIND, 1);
  io::udp::bind_socket(raw_socket_.get(), host_address, 0);
  io::set_socket_option(raw_socket_.get(), SOL_SOCKET, SO_ATTACH_BPF, filter_program_.get());
  // Linux skips the filter of a socket whose queue is full.
  io::udp::set_buffer_size(raw_socket_.get(), SO_RCVBUFFORCE, SO_RCVBUF,
                           io::udp::kReceiveBufferSize);
}

bool SocketRedirect::has_arguments(const Steering& steering, int socket) const {
  return state_map_id_ == get_state_map_id(steering) && socket_cookie_ == get_socket_cookie(socket);
}

uint64_t SocketRedirect::get_id() const { return get_socket_cookie(raw_socket_.get()); }

std::vector<common::FileDescriptor> SocketRedirect::duplicate_descriptors() const {
  std::vector<common::FileDescriptor> descriptors;
  for (const common::FileDescriptor* descriptor : {&socket_map_, &lookup_link_, &raw_socket_}) {
    descriptors.push_back(common::duplicate_descriptor(descriptor->get()));
  }
  return descriptors;
}

void SocketRedirect::discard_notifications() const {
  while (recv(raw_socket_.get(), nullptr, 0, 0) >= 0) {
  }
}

std::vector<int> SocketRedirect::list_unclassified_devices() const {
  std::vector<int> ifindexes;
  for (const auto& entry : HashMap<int, int>(filter_program_.get(), "arrival_map").list_entries()) {
    ifindexes.push_back(entry.first);
  }
  return ifindexes;
}

}  // namespace overlay::bridge
