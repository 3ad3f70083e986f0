#include "io/vhost/shared_file.h"

#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <array>
#include <atomic>
#include <csignal>
#include <mutex>

#include "common/system_error.h"
#include "io/vhost/protocol.h"
#include "io/vhost/reclaimer.h"

namespace overlay::io::vhost {
namespace {

/// Keeps one front end from exhausting the address space with sparse files.
constexpr uint64_t kMaxMappingSize = uint64_t{2} << 40;

/// An entry is free while `start` is 0, and ignored by the signal handler while `size` is 0.
struct GuardedRange {
  std::atomic<uintptr_t> start;
  std::atomic<size_t> size;
};

std::array<GuardedRange, 16384> guarded_ranges;
struct sigaction previous_action;

void handle_bus_error(int signal_number, siginfo_t* information, void* /*context*/) {
  const auto address = reinterpret_cast<uintptr_t>(information->si_addr);
  for (const GuardedRange& range : guarded_ranges) {
    const uintptr_t start = range.start;
    const size_t size = range.size;
    if (information->si_code > 0 && address - start < size && start == range.start &&
        ::mmap(reinterpret_cast<void*>(start), size, PROT_READ | PROT_WRITE,
               MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED) {
      return;
    }
  }
  ::sigaction(signal_number, &previous_action, nullptr);
  ::raise(signal_number);
}

size_t guard_mapping(const Mapping& mapping) {
  static std::once_flag installed;
  std::call_once(installed, [] {
    struct sigaction action = {};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    common::check_system_call(::sigaction(SIGBUS, &action, &previous_action), "handle SIGBUS");
  });
  for (size_t index = 0; index < guarded_ranges.size(); ++index) {
    uintptr_t expected = 0;
    if (guarded_ranges[index].start.compare_exchange_strong(
            expected, reinterpret_cast<uintptr_t>(mapping.get()))) {
      guarded_ranges[index].size = mapping.get_deleter().size;
      return index;
    }
  }
  throw ProtocolError(fmt::format("more than {} memory regions are mapped", guarded_ranges.size()));
}

}  // namespace

SharedFile::SharedFile(common::FileDescriptor file, uint64_t offset, uint64_t size)
    : file_(std::move(file)), offset_(offset) {
  struct statfs file_system = {};
  struct stat status = {};
  common::check_system_call(::fstatfs(file_.get(), &file_system), "inspect memory file");
  if (file_system.f_type != TMPFS_MAGIC && file_system.f_type != HUGETLBFS_MAGIC) {
    throw ProtocolError("a memory file must be a memfd or lie on tmpfs or hugetlbfs");
  }
  common::check_system_call(::fstat(file_.get(), &status), "inspect memory file");
  const uint64_t file_size = S_ISREG(status.st_mode) ? status.st_size : 0;
  if (size == 0 || size > kMaxMappingSize || offset > file_size || size > file_size - offset) {
    throw ProtocolError(fmt::format("cannot map {} bytes at offset {} of a {}-byte memory file",
                                    size, offset, file_size));
  }
  page_size_ = file_system.f_bsize;
  const uint64_t padding = offset % page_size_;
  const uint64_t mapped_size = (padding + size + page_size_ - 1) / page_size_ * page_size_;
  mapping_ = map_shared_file(file_.get(), mapped_size, offset - padding);
  ::madvise(mapping_.get(), mapped_size, MADV_DONTDUMP);
  bytes_ = {mapping_.get() + padding, size};
  guard_index_ = guard_mapping(mapping_);
}

SharedFile::~SharedFile() {
  guarded_ranges[guard_index_].size = 0;
  guarded_ranges[guard_index_].start = 0;
  reclaim_file(std::move(file_), std::move(mapping_), page_size_);
}

}  // namespace overlay::io::vhost
