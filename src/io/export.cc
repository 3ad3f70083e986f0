#include "io/export.h"

#include <fmt/format.h>

#include "common/address.h"
#include "common/system_error.h"

namespace overlay::io {
namespace {

constexpr uint32_t kMaxStateVersion = 3;

}  // namespace

uint32_t ExportWriter::add_descriptor(const common::FileDescriptor& descriptor) {
  if (!descriptor) {
    return 0;
  }
  descriptors_.push_back(common::duplicate_descriptor(descriptor.get()));
  return descriptors_.size();
}

ExportedDevice ExportWriter::finish_export() {
  require_version(1);
  return {state_.SerializeAsString(), std::move(descriptors_)};
}

ExportReader::ExportReader(ExportedDevice exported, state::Device::KindCase expected_kind)
    : descriptors_(std::move(exported.descriptors)) {
  if (!state_.ParseFromString(exported.state)) {
    throw std::runtime_error("the exported device state is malformed");
  }
  if (state_.version() == 0 || state_.version() > kMaxStateVersion) {
    throw std::runtime_error(
        fmt::format("the exported device state has version {}, expected 1 to {}", state_.version(),
                    kMaxStateVersion));
  }
  if (state_.kind_case() != expected_kind) {
    throw std::runtime_error(
        fmt::format("the exported device is not a {}: a handover cannot change the device type",
                    state::Device::descriptor()->FindFieldByNumber(expected_kind)->name()));
  }
}

common::FileDescriptor ExportReader::take_optional_descriptor(uint32_t reference) {
  return reference == 0 ? common::FileDescriptor() : take_descriptor(reference);
}

common::FileDescriptor ExportReader::take_descriptor(uint32_t reference) {
  if (reference == 0 || reference > descriptors_.size() || !descriptors_[reference - 1]) {
    throw std::runtime_error(fmt::format("the exported device lacks descriptor {} of {}", reference,
                                         descriptors_.size()));
  }
  return std::move(descriptors_[reference - 1]);
}

state::UplinkIdentity make_identity(const UplinkConfig& config) {
  state::UplinkIdentity identity;
  identity.set_address(config.address);
  identity.set_worker_count(config.worker_count);
  return identity;
}

void check_identity(const state::UplinkIdentity& identity, const UplinkConfig& config) {
  if (identity.address() != config.address || identity.worker_count() != config.worker_count) {
    throw std::runtime_error(
        fmt::format("a handover cannot change the uplink from {} with {} workers to {} with {}",
                    common::format_ipv4(identity.address()), identity.worker_count(),
                    common::format_ipv4(config.address), config.worker_count));
  }
}

}  // namespace overlay::io
