#include "daemon/handover/handover.h"

#include <sys/mman.h>

#include "common/system_error.h"

namespace overlay::daemon {

common::FileDescriptor HandoverMemory::create_file() {
  common::FileDescriptor memory =
      common::check_descriptor(::memfd_create("handover", MFD_CLOEXEC), "memfd_create");
  common::check_system_call(::ftruncate(memory.get(), sizeof(Layout)), "resize handover memory");
  return memory;
}

HandoverMemory::HandoverMemory(int file, size_t state_size)
    : layout_(static_cast<Layout*>(
          ::mmap(nullptr, sizeof(Layout), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0))) {
  if (layout_ == MAP_FAILED) {
    common::throw_system_error("map handover memory");
  }
  ::madvise(layout_, std::min(2 * state_size, sizeof(Layout)), MADV_POPULATE_WRITE);
}

HandoverMemory::~HandoverMemory() { ::munmap(layout_, sizeof(Layout)); }

bool HandoverMemory::try_change(Value expected, Value value) {
  static_assert(std::atomic_ref<Value>::is_always_lock_free);
  return std::atomic_ref(layout_->decision).compare_exchange_strong(expected, value);
}

void HandoverMemory::store_frozen_state(admin::Response& response) {
  const size_t size = response.frozen_state().ByteSizeLong();
  if (size <= layout_->buffer.size()) {
    response.frozen_state().SerializeWithCachedSizesToArray(layout_->buffer.data());
    response.set_shared_state_size(size);
    response.clear_frozen_state();
  }
}

void HandoverMemory::load_frozen_state(admin::Response& response) const {
  const size_t size = response.shared_state_size();
  if (!response.has_frozen_state() &&
      (size > layout_->buffer.size() ||
       !response.mutable_frozen_state()->ParseFromArray(layout_->buffer.data(), size))) {
    throw std::runtime_error("malformed frozen state in the shared memory");
  }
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
