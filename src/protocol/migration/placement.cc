#include "protocol/migration/placement.h"

#include <algorithm>

#include "protocol/migration/move_steps.h"

namespace overlay::protocol {

Location Location::from_message(const wire::VmLocation& message) {
  return {message.version(),   message.host(),       message.previous_host(),
          message.is_return(), message.is_settled(), message.run_version()};
}

wire::VmLocation Location::to_message(wire::MacAddress mac) const {
  wire::VmLocation message;
  message.set_mac(mac);
  message.set_version(version);
  message.set_host(host);
  message.set_previous_host(previous_host);
  message.set_is_return(is_return);
  message.set_is_settled(is_settled);
  message.set_run_version(run_version);
  return message;
}

const Placement::Move Placement::kNoMove;

Placement::Placement(const schema::Vm& entry)
    : listed_{.version = to_version(entry.version()),
              .host = entry.host_address(),
              .is_settled = true,
              .run_version = to_version(entry.run_version())} {
  if (entry.next_host_address() == 0 && entry.next_version() == 0 &&
      entry.previous_host_address() == 0 && entry.awaited_revision() == 0 &&
      !entry.pulls_unmanaged_frames() && entry.former_host_addresses().empty() &&
      entry.relay_host_addresses().empty()) {
    return;
  }
  const auto move = std::make_shared<Move>(Move{
      .awaits_acknowledgements = entry.awaited_revision() != 0,
      .pulls_unmanaged_frames = entry.pulls_unmanaged_frames(),
      .former_hosts = {entry.former_host_addresses().begin(), entry.former_host_addresses().end()},
      .relay_hosts = {entry.relay_host_addresses().begin(), entry.relay_host_addresses().end()}});
  move_ = move;
  if (is_unordered_move(entry)) {
    move->unordered_host = entry.next_host_address() | entry.previous_host_address();
  } else {
    listed_.previous_host = entry.previous_host_address();
    move->next = {to_version(entry.next_version()), entry.next_host_address(),
                  entry.host_address()};
  }
  listed_.is_return = has_returned(listed_.host);
  move->next.is_return = has_returned(move->next.host);
  listed_.is_settled = move->former_hosts.empty() && move->unordered_host == 0;
  move->next.run_version = listed_.run_version;
  move->current = listed_;
}

void Placement::learn_location(const Location& location) {
  if (location.is_newer_than(get_current())) {
    const auto move = std::make_shared<Move>(get_move());
    move->current = location;
    move_ = move;
  }
}

bool Placement::is_plausible(const Location& location, uint64_t revision) const {
  const auto matches = [&](const Location& known) {
    return location.version == known.version && location.host == known.host;
  };
  return location.host != 0 &&
         (location.version > to_version(revision) || matches(get_move().next) ||
          matches(get_in_doubt()) || (matches(listed_) && !get_move().former_hosts.empty()));
}

bool Placement::has_relay_host(wire::Ipv4Address host) const {
  return std::ranges::count(get_move().relay_hosts, host) != 0;
}

bool Placement::has_port(wire::Ipv4Address host) const {
  return host == listed_.host || host == listed_.previous_host || host == get_move().next.host ||
         host == get_move().unordered_host;
}

PortRole Placement::get_role(wire::Ipv4Address host) const {
  if (!has_port(host)) {
    return PortRole::kNone;
  }
  if (host == get_current().host || host == get_move().unordered_host) {
    return PortRole::kCurrent;
  }
  return host == get_next().host ? PortRole::kArmed : PortRole::kDeparted;
}

bool Placement::has_left(wire::Ipv4Address host) const {
  return (host == listed_.host && host != get_current().host) ||
         host == get_current().previous_host ||
         std::ranges::count(get_move().former_hosts, host) != 0;
}

bool Placement::has_returned(wire::Ipv4Address host) const {
  return std::ranges::count(get_move().former_hosts, host) >
         (host == listed_.host || host == get_move().next.host ? 0 : 1);
}

}  // namespace overlay::protocol
