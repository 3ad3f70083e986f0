#pragma once

#include <string>

namespace overlay::io::tap {

/// Brings a new interface up with a long queue, and marks it as created by a port.
void configure_new_interface(const std::string& name);
/// True if a port created the interface, also in an earlier process.
bool is_own_interface(const std::string& name);

}  // namespace overlay::io::tap
