#include "lab/fabric/machine_link.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <thread>

#include "common/address.h"
#include "common/file.h"
#include "common/system_error.h"

namespace overlay::fabric {
namespace {

using common::check_system_call;
using common::FileDescriptor;

/// A batch of this size fills one packet of a link with a 60,000-byte MTU.
constexpr size_t kFullBatchSize = 57'000;
constexpr int kReceiveBufferSize = 4 << 20;
constexpr int64_t kSendRetryNs = 200 * kMicrosecond;
constexpr int kConnectTimeoutSeconds = 120;

/// The first bytes of a connection. Like the records, they are in host byte order, so a
/// machine with another byte order fails the version check.
enum GreetingField { kVersion, kThreadCount, kEndpointCount, kMachine, kThread, kFieldCount };
using Greeting = std::array<uint32_t, kFieldCount>;

Greeting build_greeting(const Config& config, uint32_t machine_index, uint32_t thread_index) {
  constexpr uint32_t kMagicAndVersion = 0x4F564602;
  return {kMagicAndVersion, config.thread_count, static_cast<uint32_t>(config.endpoints.size()),
          machine_index, thread_index};
}

template <typename Value>
void set_option(const FileDescriptor& socket, int level, int name, const Value& value) {
  check_system_call(setsockopt(socket.get(), level, name, &value, sizeof(value)), "setsockopt");
}

FileDescriptor create_socket() {
  auto socket =
      common::check_descriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // BBR paces a link at the rate that it has measured, and a backlog follows a long quiet period.
  // Reno does not pace, and every Linux kernel permits it.
  set_option(socket, IPPROTO_TCP, TCP_CONGESTION, "reno");
  // A link has too few packets in flight for a fast retransmit, so its timeout must not back off.
  set_option(socket, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // Autotuning leaves a quiet link a buffer for only two packets of 60,000 bytes.
  // Without CAP_NET_ADMIN this fails, and the default remains.
  ::setsockopt(socket.get(), SOL_SOCKET, SO_RCVBUFFORCE, &kReceiveBufferSize,
               sizeof(kReceiveBufferSize));
  set_option(socket, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = kConnectTimeoutSeconds});
  return socket;
}

sockaddr_in to_socket_address(const MachineConfig& machine) {
  return {.sin_family = AF_INET,
          .sin_port = htons(machine.port),
          .sin_addr = {.s_addr = htonl(machine.address)}};
}

std::string format_machine(const MachineConfig& machine) {
  return fmt::format("{}:{}", common::format_ipv4(machine.address), machine.port);
}

FileDescriptor listen_for_machines(const MachineConfig& machine) {
  FileDescriptor socket = create_socket();
  const sockaddr_in address = to_socket_address(machine);
  check_system_call(
      bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)),
      "bind to " + format_machine(machine));
  check_system_call(listen(socket.get(), SOMAXCONN), "listen");
  return socket;
}

FileDescriptor connect_to_machine(const MachineConfig& machine) {
  const int64_t deadline_ns = get_time_ns() + kConnectTimeoutSeconds * kSecond;
  const sockaddr_in address = to_socket_address(machine);
  while (true) {
    FileDescriptor socket = create_socket();
    if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
      return socket;
    }
    if (errno != ECONNREFUSED || get_time_ns() > deadline_ns) {
      common::throw_system_error("connect to the fabric at " + format_machine(machine));
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}

}  // namespace

MachineLink::MachineLink(FileDescriptor socket, int64_t batch_ns)
    : socket_(std::move(socket)), batch_ns_(batch_ns), input_(is_open() ? kInputCapacity : 0) {}

void MachineLink::append_frame(const RecordHeader& header, wire::Bytes frame, int64_t now_ns) {
  append_record(output_, header, frame);
  deadline_ns_ =
      std::min(deadline_ns_, now_ns + (get_queued_size() < kFullBatchSize ? batch_ns_ : 0));
}

void MachineLink::flush_records(int64_t now_ns) {
  if (now_ns < deadline_ns_) {
    return;
  }
  const ssize_t size =
      send(socket_.get(), &output_[sent_size_], get_queued_size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0 && errno != EAGAIN) {
    close_socket();
    return;
  }
  sent_size_ += std::max<ssize_t>(size, 0);
  if (sent_size_ >= get_queued_size()) {
    output_.erase(output_.begin(), output_.begin() + sent_size_);
    sent_size_ = 0;
  }
  deadline_ns_ = output_.empty() ? kNever : now_ns + kSendRetryNs;
}

wire::Bytes MachineLink::receive_records() {
  const size_t kept_size = partial_record_.size();
  if (kept_size > 0) {
    std::memmove(input_.data(), partial_record_.data(), kept_size);
  }
  const ssize_t size =
      recv(socket_.get(), &input_[kept_size], input_.size() - kept_size, MSG_DONTWAIT);
  if (size == 0 || (size < 0 && errno != EAGAIN)) {
    close_socket();
  }
  const wire::Bytes received(input_.data(), kept_size + std::max<ssize_t>(size, 0));
  partial_record_ = received;
  while (partial_record_.size() >= sizeof(RecordHeader) &&
         partial_record_.size() >= RecordView(partial_record_.data()).get_bytes().size()) {
    partial_record_ =
        partial_record_.subspan(RecordView(partial_record_.data()).get_bytes().size());
  }
  return received.first(received.size() - partial_record_.size());
}

void MachineLink::close_socket() {
  socket_.reset();
  output_.clear();
  sent_size_ = 0;
  deadline_ns_ = kNever;
}

std::vector<std::vector<FileDescriptor>> connect_machines(const Config& config) {
  const size_t machine_count = config.machines.size();
  std::vector<std::vector<FileDescriptor>> sockets(config.thread_count);
  for (auto& thread_sockets : sockets) {
    thread_sockets.resize(machine_count);
  }
  if (machine_count == 1) {
    return sockets;
  }
  // A machine connects to those with a lower index and accepts the rest.
  const FileDescriptor listener = listen_for_machines(config.machines[config.machine_index]);
  for (uint32_t machine = 0; machine < config.machine_index; ++machine) {
    for (uint32_t thread = 0; thread < config.thread_count; ++thread) {
      sockets[thread][machine] = connect_to_machine(config.machines[machine]);
      const Greeting greeting = build_greeting(config, config.machine_index, thread);
      common::write_all(sockets[thread][machine].get(),
                        {reinterpret_cast<const char*>(greeting.data()), sizeof(greeting)},
                        format_machine(config.machines[machine]));
    }
  }
  for (size_t missing_count = (machine_count - config.machine_index - 1) * config.thread_count;
       missing_count > 0; --missing_count) {
    FileDescriptor socket = common::check_descriptor(
        accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC),
        fmt::format("wait for {} more connections from other machines", missing_count));
    Greeting greeting{};
    check_system_call(recv(socket.get(), greeting.data(), sizeof(greeting), MSG_WAITALL),
                      "read a fabric's greeting");
    const uint32_t machine = greeting[kMachine];
    const uint32_t thread = greeting[kThread];
    if (greeting != build_greeting(config, machine, thread) || machine <= config.machine_index ||
        machine >= machine_count || thread >= config.thread_count || sockets[thread][machine]) {
      throw std::runtime_error(fmt::format(
          "machine {} has another version, thread_count or endpoint count, or a duplicate "
          "machine_index",
          machine));
    }
    sockets[thread][machine] = std::move(socket);
  }
  return sockets;
}

}  // namespace overlay::fabric
