// Sets the device group by which the rules of io/bridge_port_filter.h know an attached port. Both
// functions throw std::runtime_error.
#pragma once

namespace overlay::bridge {

/// Does nothing if the operator has put the device into a group.
void join_attachment_group(int ifindex);
/// Undoes that. The device need not exist.
void leave_attachment_group(int ifindex);

}  // namespace overlay::bridge
