#include "daemon/handover.h"

#include <sys/mman.h>

#include "common/system_error.h"

namespace overlay::daemon {

common::FileDescriptor HandoverDecision::create_memory() {
  common::FileDescriptor memory =
      common::check_descriptor(::memfd_create("handover", MFD_CLOEXEC), "memfd_create");
  common::check_system_call(::ftruncate(memory.get(), sizeof(Value)), "resize handover memory");
  return memory;
}

HandoverDecision::HandoverDecision(int memory)
    : value_(static_cast<Value*>(::mmap(nullptr, sizeof(Value), PROT_READ | PROT_WRITE,
                                        MAP_SHARED | MAP_POPULATE, memory, 0))) {
  if (value_ == MAP_FAILED) {
    common::throw_system_error("map handover memory");
  }
}

HandoverDecision::~HandoverDecision() { ::munmap(value_, sizeof(Value)); }

bool HandoverDecision::try_decide(Value value) {
  static_assert(std::atomic_ref<Value>::is_always_lock_free);
  Value expected = kPending;
  return std::atomic_ref(*value_).compare_exchange_strong(expected, value);
}

admin::Device encode_device(io::ExportedDevice device, DescriptorList& descriptors) {
  admin::Device encoded;
  encoded.set_state(std::move(device.state));
  for (common::FileDescriptor& descriptor : device.descriptors) {
    encoded.add_descriptors(descriptors.add(std::move(descriptor)));
  }
  return encoded;
}

io::ExportedDevice decode_device(const admin::Device& device, DescriptorList& descriptors) {
  io::ExportedDevice decoded = {.state = device.state()};
  for (const uint32_t index : device.descriptors()) {
    decoded.descriptors.push_back(descriptors.take(index));
  }
  return decoded;
}

}  // namespace overlay::daemon
