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

Placement::Placement(const schema::Vm& entry)
    : awaits_acknowledgements_(entry.awaited_revision() != 0),
      pulls_unmanaged_frames_(entry.pulls_unmanaged_frames()),
      former_hosts_(entry.former_host_addresses().begin(), entry.former_host_addresses().end()),
      relay_hosts_(entry.relay_host_addresses().begin(), entry.relay_host_addresses().end()) {
  listed_ = {to_version(entry.version()), entry.host_address()};
  if (is_unordered_move(entry)) {
    unordered_host_ = entry.next_host_address() | entry.previous_host_address();
  } else {
    listed_.previous_host = entry.previous_host_address();
    next_ = {to_version(entry.next_version()), entry.next_host_address(), entry.host_address()};
  }
  listed_.is_return = has_returned(listed_.host);
  next_.is_return = has_returned(next_.host);
  listed_.is_settled = former_hosts_.empty() && unordered_host_ == 0;
  listed_.run_version = next_.run_version = to_version(entry.run_version());
  current_ = listed_;
}

bool Placement::is_plausible(const Location& location, uint64_t revision) const {
  const auto matches = [&](const Location& known) {
    return location.version == known.version && location.host == known.host;
  };
  return location.host != 0 &&
         (location.version > to_version(revision) || matches(next_) || matches(get_in_doubt()) ||
          (matches(listed_) && !former_hosts_.empty()));
}

bool Placement::has_relay_host(wire::Ipv4Address host) const {
  return std::ranges::count(relay_hosts_, host) != 0;
}

bool Placement::has_port(wire::Ipv4Address host) const {
  return host == listed_.host || host == listed_.previous_host || host == next_.host ||
         host == unordered_host_;
}

PortRole Placement::get_role(wire::Ipv4Address host) const {
  if (!has_port(host)) {
    return PortRole::kNone;
  }
  if (host == current_.host || host == unordered_host_) {
    return PortRole::kCurrent;
  }
  return host == get_next().host ? PortRole::kArmed : PortRole::kDeparted;
}

bool Placement::has_left(wire::Ipv4Address host) const {
  return (host == listed_.host && host != current_.host) || host == current_.previous_host ||
         std::ranges::count(former_hosts_, host) != 0;
}

bool Placement::has_returned(wire::Ipv4Address host) const {
  return std::ranges::count(former_hosts_, host) >
         (host == listed_.host || host == next_.host ? 0 : 1);
}

}  // namespace overlay::protocol
