#pragma once

#include <memory>
#include <vector>

#include "io/export.h"
#include "io/vhost/protocol.h"
#include "io/vhost/shared_file.h"

namespace overlay::io::vhost {

/// A mapped range of guest-physical addresses.
struct AddressRange {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint8_t* data = nullptr;

  /// Null unless the range contains the whole buffer.
  uint8_t* translate_buffer(uint64_t address, uint64_t buffer_size) const {
    const uint64_t offset = address - guest_address;
    return offset < size && buffer_size <= size - offset ? data + offset : nullptr;
  }
};

/// A guest's memory regions, and the log of written pages that a live migration reads.
class GuestMemory {
 public:
  void add_region(const RegionDescription& description, common::FileDescriptor file);
  void clear_regions() { regions_.clear(); }
  void set_log(const LogDescription& description, common::FileDescriptor file);
  void clear_log() { log_.reset(); }
  bool has_log() const { return log_ != nullptr; }

  /// The descriptor of the first region, or -1.
  int get_first_file() const { return regions_.empty() ? -1 : regions_[0].file->get_file().get(); }
  /// The region that contains `guest_address`, or an empty range.
  AddressRange find_range(uint64_t guest_address) const;
  /// Null unless one region contains the whole buffer.
  uint8_t* translate_frontend_address(uint64_t address, uint64_t size) const;

  /// Call after writing. Pages beyond the log are ignored.
  void log_write(uint64_t guest_address, uint64_t size) const;

  void export_state(state::VhostSession& state, ExportWriter& writer) const;
  void import_state(const state::VhostSession& state, ExportReader& reader);

 private:
  struct Region {
    AddressRange range;
    uint64_t frontend_address;
    std::unique_ptr<SharedFile> file;
  };

  std::vector<Region> regions_;
  std::unique_ptr<SharedFile> log_;
};

}  // namespace overlay::io::vhost
