// Conversion between a device's state message and ExportedDevice.
#pragma once

#include "io/device.h"
#include "io/factory.h"
#include "io/state.pb.h"

namespace overlay::io {

class ExportWriter {
 public:
  state::Device& get_state() { return state_; }
  /// Duplicates `descriptor`, which may be invalid, and returns the reference to it.
  uint32_t add_descriptor(const common::FileDescriptor& descriptor);
  /// Makes a reader that knows only earlier versions refuse the state.
  void require_version(uint32_t version) {
    state_.set_version(std::max(state_.version(), version));
  }
  ExportedDevice finish_export();

 private:
  state::Device state_;
  std::vector<common::FileDescriptor> descriptors_;
};

class ExportReader {
 public:
  /// Throws std::runtime_error unless `exported` describes a device of `expected_kind`.
  ExportReader(ExportedDevice exported, state::Device::KindCase expected_kind);

  const state::Device& get_state() const { return state_; }
  /// Returns an invalid descriptor for reference 0.
  common::FileDescriptor take_optional_descriptor(uint32_t reference);
  common::FileDescriptor take_descriptor(uint32_t reference);

 private:
  state::Device state_;
  std::vector<common::FileDescriptor> descriptors_;
};

state::UplinkIdentity make_identity(const UplinkConfig& config);
/// Throws std::runtime_error if an uplink with `identity` cannot serve `config`.
void check_identity(const state::UplinkIdentity& identity, const UplinkConfig& config);

}  // namespace overlay::io
