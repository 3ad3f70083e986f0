// Runs TCP streams between network namespaces, compares every received byte with what was sent,
// and prints the totals as one JSON object.
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <sched.h>

#include <cstring>
#include <filesystem>
#include <future>
#include <iostream>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "common/program.h"
#include "common/system_error.h"

namespace overlay::bench {
namespace {

using Clock = std::chrono::steady_clock;
using common::check_system_call;

constexpr size_t kChunkSize = size_t{128} << 10;
/// A prime, so that no misplaced segment or page compares as equal.
constexpr size_t kPatternPeriod = 131'101;

/// The paths of the sender's and the receiver's namespace, and the receiver's address.
using StreamOption = std::tuple<std::string, std::string, std::string>;

struct Options {
  std::vector<StreamOption> streams;
  double seconds = 2;
  /// The streams end early once this file exists.
  std::filesystem::path stop_path;
  /// Of each stream. 0 is unlimited.
  double bits_per_second = 0;
};

struct Reception {
  uint64_t intact_size = 0;
  /// Between two reads that returned data.
  Clock::duration longest_stall = {};
};

struct Stream {
  common::FileDescriptor sender;
  common::FileDescriptor receiver;
};

common::FileDescriptor create_socket(const std::string& namespace_path) {
  const auto file =
      common::check_descriptor(open(namespace_path.c_str(), O_RDONLY), namespace_path);
  check_system_call(setns(file.get(), CLONE_NEWNET), "enter " + namespace_path);
  return common::check_descriptor(socket(AF_INET, SOCK_STREAM, 0), "create a TCP socket");
}

Stream connect_stream(const StreamOption& option) {
  const auto& [sender_namespace, receiver_namespace, address_text] = option;
  sockaddr_in address = {.sin_family = AF_INET, .sin_port = htons(5201)};
  if (inet_pton(AF_INET, address_text.c_str(), &address.sin_addr) != 1) {
    throw std::invalid_argument(address_text + " is not an IPv4 address");
  }
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const common::FileDescriptor listener = create_socket(receiver_namespace);
  check_system_call(bind(listener.get(), generic_address, sizeof(address)), "bind " + address_text);
  check_system_call(listen(listener.get(), 1), "listen");
  common::FileDescriptor sender = create_socket(sender_namespace);
  check_system_call(connect(sender.get(), generic_address, sizeof(address)), "connect");
  return {std::move(sender),
          common::check_descriptor(accept(listener.get(), nullptr, nullptr), "accept")};
}

/// Byte `offset` of a stream is entry `offset % kPatternPeriod`, and a chunk follows each entry.
std::vector<uint8_t> make_pattern() {
  std::vector<uint8_t> pattern(kPatternPeriod + kChunkSize);
  std::generate_n(pattern.begin(), kPatternPeriod, std::mt19937());
  std::copy_n(pattern.begin(), kChunkSize, pattern.begin() + kPatternPeriod);
  return pattern;
}

uint64_t send_pattern(int socket, std::span<const uint8_t> pattern,
                      const std::atomic<bool>& is_ended) {
  uint64_t offset = 0;
  while (!is_ended) {
    offset += check_system_call(
        send(socket, &pattern[offset % kPatternPeriod], kChunkSize, MSG_NOSIGNAL), "send");
  }
  shutdown(socket, SHUT_WR);
  return offset;
}

Reception receive_pattern(int socket, std::span<const uint8_t> pattern) {
  std::vector<uint8_t> chunk(kChunkSize);
  Reception reception;
  Clock::time_point last_time = Clock::time_point::max();
  for (ssize_t offset = 0, size = 0; (size = recv(socket, chunk.data(), chunk.size(), 0)) > 0;) {
    const Clock::time_point now = Clock::now();
    reception.longest_stall =
        std::max(reception.longest_stall, now - std::exchange(last_time, now));
    reception.intact_size += std::memcmp(chunk.data(), &pattern[offset], size) == 0 ? size : 0;
    offset = (offset + size) % kPatternPeriod;
  }
  return reception;
}

void wait_for_end(const Options& options, Clock::time_point start_time) {
  const auto end_time = start_time + std::chrono::nanoseconds(std::llround(options.seconds * 1e9));
  while (!options.stop_path.empty() && Clock::now() < end_time) {
    if (std::filesystem::exists(options.stop_path)) {
      return;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  std::this_thread::sleep_until(end_time);
}

nlohmann::json run_streams(const Options& options) {
  std::vector<Stream> streams;
  std::ranges::transform(options.streams, std::back_inserter(streams), connect_stream);
  const std::vector<uint8_t> pattern = make_pattern();
  const std::clock_t start_cpu_time = std::clock();
  const Clock::time_point start_time = Clock::now();
  std::atomic<bool> is_ended = false;
  std::vector<std::pair<std::future<uint64_t>, std::future<Reception>>> results;
  results.reserve(streams.size());
  for (const Stream& stream : streams) {
    if (const uint64_t bytes_per_second = std::llround(options.bits_per_second / 8)) {
      check_system_call(setsockopt(stream.sender.get(), SOL_SOCKET, SO_MAX_PACING_RATE,
                                   &bytes_per_second, sizeof bytes_per_second),
                        "SO_MAX_PACING_RATE");
    }
  }
  for (const Stream& stream : streams) {
    results.emplace_back(
        std::async(std::launch::async, send_pattern, stream.sender.get(), std::span(pattern),
                   std::cref(is_ended)),
        std::async(std::launch::async, receive_pattern, stream.receiver.get(), std::span(pattern)));
  }
  wait_for_end(options, start_time);
  is_ended = true;
  std::map<std::string, double> totals;
  for (auto& [sent_size, received] : results) {
    totals["sent_bytes"] += sent_size.get();
    const Reception reception = received.get();
    totals["intact_bytes"] += reception.intact_size;
    totals["longest_stall_s"] = std::max(
        totals["longest_stall_s"], std::chrono::duration<double>(reception.longest_stall).count());
  }
  totals["seconds"] = std::chrono::duration<double>(Clock::now() - start_time).count();
  totals["cpu_seconds"] = static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  for (const Stream& stream : streams) {
    tcp_info info = {};
    socklen_t size = sizeof(info);
    check_system_call(getsockopt(stream.sender.get(), IPPROTO_TCP, TCP_INFO, &info, &size),
                      "TCP_INFO");
    totals["retransmits"] += info.tcpi_total_retrans;
    totals["segment_size"] = info.tcpi_snd_mss;
  }
  return totals;
}

}  // namespace
}  // namespace overlay::bench

int main(int argc, char** argv) {
  CLI::App app("TCP load of bench/compare", "bench-tcp-streams");
  overlay::bench::Options options;
  app.add_option("--stream", options.streams, "SENDER_NAMESPACE RECEIVER_NAMESPACE ADDRESS")
      ->required();
  app.add_option("--seconds", options.seconds)->check(CLI::Range(0.01, 600.0));
  app.add_option("--stop-file", options.stop_path, "End early once this file exists");
  app.add_option("--bits-per-second", options.bits_per_second, "Pace each stream")
      ->check(CLI::NonNegativeNumber);
  return overlay::common::run_program(app, argc, argv, [&] {
    std::cout << overlay::bench::run_streams(options) << "\n";
    return 0;
  });
}
