#include "adopt/sender_watch.h"

#include <algorithm>
#include <fstream>
#include <sstream>

namespace overlay::adopt {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);
/// Bounds the changes of the inventory while two guests with one address keep sending.
constexpr auto kMinClaimInterval = std::chrono::seconds(1);

/// Unlike a dump of the links, this needs no RTNL lock.
std::map<std::string, uint64_t> read_received_packet_counts() {
  std::map<std::string, uint64_t> counts;
  std::ifstream file("/proc/net/dev");
  for (std::string line; std::getline(file, line);) {
    std::istringstream fields(line);
    std::string name;
    uint64_t byte_count = 0;
    std::getline(fields >> std::ws, name, ':') >> byte_count >> counts[name];
  }
  return counts;
}

}  // namespace

void SenderWatch::begin_scan() {
  previous_ports_ = std::exchange(ports_, {});
  packet_counts_.clear();
}

uint64_t SenderWatch::get_packet_count(const std::string& name) {
  if (packet_counts_.empty()) {
    packet_counts_ = read_received_packet_counts();
  }
  return packet_counts_[name];
}

bool SenderWatch::is_claim_due(const Port& port) {
  return Clock::now() >= port.earliest_claim_time &&
         get_packet_count(port.name) > port.packet_count;
}

bool SenderWatch::update_port(const Link& port, bool has_vm, bool has_sent) {
  const auto previous = previous_ports_.find(port.ifindex);
  const bool is_new = previous == previous_ports_.end();
  Port& entry = ports_[port.ifindex] = is_new ? Port() : previous->second;
  entry.name = port.name;
  if (has_vm && !entry.has_vm && !is_new) {
    entry.earliest_claim_time = Clock::now() + kMinClaimInterval;
  }
  if (!has_vm && (is_new ? !has_sent : entry.has_vm)) {
    entry.packet_count = get_packet_count(port.name);
  }
  entry.has_vm = has_vm;
  entry.is_sending = !has_vm && is_claim_due(entry);
  return entry.is_sending;
}

SenderWatch::Clock::time_point SenderWatch::get_poll_time() const {
  return std::ranges::any_of(ports_, [](const auto& entry) { return entry.second.needs_polling(); })
             ? poll_time_
             : Clock::time_point::max();
}

bool SenderWatch::has_new_sender() {
  if (Clock::now() < get_poll_time()) {
    return false;
  }
  poll_time_ = Clock::now() + kPollInterval;
  packet_counts_.clear();
  return std::ranges::any_of(ports_, [&](const auto& entry) {
    return entry.second.needs_polling() && is_claim_due(entry.second);
  });
}

}  // namespace overlay::adopt
