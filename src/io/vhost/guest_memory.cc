#include "io/vhost/guest_memory.h"

#include <atomic>

namespace overlay::io::vhost {
namespace {

void export_file(const SharedFile& file, state::MemoryRegion& state, ExportWriter& writer) {
  state.set_size(file.get_bytes().size());
  state.set_file_offset(file.get_offset());
  state.set_file(writer.add_descriptor(file.get_file()));
}

}  // namespace

void GuestMemory::add_region(const RegionDescription& description, common::FileDescriptor file) {
  auto shared =
      std::make_unique<SharedFile>(std::move(file), description.file_offset, description.size);
  const AddressRange range = {description.guest_address, description.size,
                              shared->get_bytes().data()};
  regions_.push_back({range, description.frontend_address, std::move(shared)});
}

void GuestMemory::set_log(const LogDescription& description, common::FileDescriptor file) {
  log_ = std::make_unique<SharedFile>(std::move(file), description.file_offset, description.size);
}

AddressRange GuestMemory::find_range(uint64_t guest_address) const {
  for (const Region& region : regions_) {
    if (guest_address - region.range.guest_address < region.range.size) {
      return region.range;
    }
  }
  return {};
}

uint8_t* GuestMemory::translate_frontend_address(uint64_t address, uint64_t size) const {
  for (const Region& region : regions_) {
    const AddressRange range = {region.frontend_address, region.range.size, region.range.data};
    if (uint8_t* data = range.translate_buffer(address, size)) {
      return data;
    }
  }
  return nullptr;
}

void GuestMemory::log_write(uint64_t guest_address, uint64_t size) const {
  if (!log_ || size == 0) {
    return;
  }
  const wire::MutableBytes bitmap = log_->get_bytes();
  const uint64_t last_page = (guest_address + size - 1) / kLogPageSize;
  for (uint64_t page = guest_address / kLogPageSize; page <= last_page && page / 8 < bitmap.size();
       ++page) {
    std::atomic_ref(bitmap[page / 8]).fetch_or(1U << page % 8);
  }
}

void GuestMemory::export_state(state::VhostSession& state, ExportWriter& writer) const {
  for (const Region& region : regions_) {
    state::MemoryRegion& entry = *state.add_regions();
    entry.set_guest_address(region.range.guest_address);
    entry.set_frontend_address(region.frontend_address);
    export_file(*region.file, entry, writer);
  }
  if (log_) {
    export_file(*log_, *state.mutable_log(), writer);
  }
}

void GuestMemory::import_state(const state::VhostSession& state, ExportReader& reader) {
  for (const state::MemoryRegion& entry : state.regions()) {
    add_region({entry.guest_address(), entry.size(), entry.frontend_address(), entry.file_offset()},
               reader.take_descriptor(entry.file()));
  }
  if (state.has_log()) {
    set_log({state.log().size(), state.log().file_offset()},
            reader.take_descriptor(state.log().file()));
  }
}

}  // namespace overlay::io::vhost
