#pragma once

#include <sys/types.h>

#include <string>

#include "common/file_descriptor.h"

namespace overlay::io::tap {

struct OpenDevice {
  common::FileDescriptor descriptor;
  /// By a port, also in an earlier process.
  bool is_created = false;
};

/// Brings a new interface up with a long queue, and marks it as created by a port.
void configure_new_interface(const std::string& name);
/// Attaches to the device in the calling thread's network namespace. A missing one is created
/// persistent and up, with a long queue. Throws std::runtime_error.
OpenDevice open_device(const std::string& name);
/// The same, but a new device gets no qdisc. A packet is then readable once its transmit returns.
OpenDevice open_relay(const std::string& name);
/// The inode of the calling thread's network namespace.
ino_t get_own_namespace();
/// Empty if the TAP descriptor's device is in another namespace. Throws std::runtime_error.
std::string find_local_name(int device);
/// False also if the device has been deleted.
bool is_in_other_namespace(int device);
/// True if a port created the interface, also in an earlier process.
bool is_own_interface(const std::string& name);
bool is_own_alias(std::string_view alias);

/// True for a name of the form of bridge::get_relay_name().
bool is_relay_name(std::string_view name);

}  // namespace overlay::io::tap
