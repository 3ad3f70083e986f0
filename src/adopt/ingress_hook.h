// Attaches the classifier to the ingress of a device, so that it stays without a process or a file.
#pragma once

#include <cstdint>

#include "common/file_descriptor.h"

namespace overlay::adopt {

enum class IngressHook : uint8_t {
  /// Needs Linux 6.6.
  kTcx,
  /// For older kernels only. Linux deactivates a device while it adds the qdisc, which drops the
  /// packets sent meanwhile (journal/adoption.md).
  kClsact,
};

/// Returns the classifier on either hook of the device, or an invalid descriptor.
common::FileDescriptor find_classifier(int ifindex);
/// Does nothing if the device has the classifier.
void attach_classifier(int program, int ifindex, IngressHook hook);
void detach_classifier(int ifindex);

}  // namespace overlay::adopt
