#include "io/tap/guest_queues.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <filesystem>
#include <fstream>

#include "io/interface_request.h"
#include "wire/headers.h"
#include "wire/segmenter.h"

namespace overlay::io::tap {
namespace {

namespace fs = std::filesystem;

/// Ends a read that a local sender keeps up with.
constexpr size_t kMaxPacketCount = 32768;

/// Processes come and go, so an unreadable directory is empty.
std::vector<int> list_numbered_entries(const fs::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (int number = 0; absl::SimpleAtoi(entry->path().filename().string(), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

bool is_own_namespace(const fs::path& path) {
  struct stat other = {};
  struct stat own = {};
  return ::stat(path.c_str(), &other) == 0 && ::stat("/proc/thread-self/ns/net", &own) == 0 &&
         other.st_dev == own.st_dev && other.st_ino == own.st_ino;
}

/// Only the fdinfo of a TAP queue has this line.
bool names_interface(const fs::path& fdinfo_path, const std::string& interface) {
  std::ifstream file(fdinfo_path);
  for (std::string line; std::getline(file, line);) {
    if (line == "iff:\t" + interface) {
      return true;
    }
  }
  return false;
}

/// The descriptor's number may have been reused, and another namespace may have the same name.
bool is_queue_of(const common::FileDescriptor& queue, const std::string& interface) {
  ifreq request = {};
  if (::ioctl(queue.get(), TUNGETIFF, &request) < 0 || request.ifr_name != interface) {
    return false;
  }
  const common::FileDescriptor space(::ioctl(queue.get(), TUNGETDEVNETNS));
  return is_own_namespace(fmt::format("/proc/self/fd/{}", space.get()));
}

int get_header_size(const common::FileDescriptor& queue) {
  ifreq request = {};
  int size = 0;
  if (::ioctl(queue.get(), TUNGETIFF, &request) == 0 && (request.ifr_flags & IFF_VNET_HDR) != 0) {
    ::ioctl(queue.get(), TUNGETVNETHDRSZ, &size);
  }
  return size;
}

/// Never blocks. The file's O_NONBLOCK belongs to the hypervisor, and QEMU sets it.
ssize_t read_packet(const common::FileDescriptor& queue, const iovec& vector) {
  const ssize_t size = ::preadv2(queue.get(), &vector, 1, -1, RWF_NOWAIT);
  // The TAP driver of Linux 6.1 refuses RWF_NOWAIT.
  return size < 0 && errno == EOPNOTSUPP && (::fcntl(queue.get(), F_GETFL) & O_NONBLOCK) != 0
             ? ::readv(queue.get(), &vector, 1)
             : size;
}

void append_frames(const wire::offload::OffloadHeader& header, wire::MutableBytes packet,
                   std::vector<datapath::OwnedFrame>& frames) {
  if (header.segmentation_type == wire::offload::kSegmentationNone) {
    if (wire::offload::complete_checksum(header, packet)) {
      frames.emplace_back(packet.begin(), packet.end());
    }
  } else if (const std::optional<wire::offload::Segmenter> segmenter =
                 wire::offload::Segmenter::parse_packet(header, packet)) {
    datapath::OwnedFrame segment(packet.size());
    for (size_t index = 0; index < segmenter->get_segment_count(); ++index) {
      const wire::Bytes frame(segment.data(), segmenter->write_segment(index, segment.data()));
      frames.emplace_back(frame.begin(), frame.end());
    }
  }
}

}  // namespace

std::vector<common::FileDescriptor> GuestQueues::duplicate_queues() {
  std::vector<common::FileDescriptor> queues;
  for (const int pid : list_numbered_entries("/proc")) {
    const fs::path directory = fmt::format("/proc/{}", pid);
    if (pid == ::getpid() || !is_own_namespace(directory / "ns/net")) {
      continue;
    }
    const common::FileDescriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
    for (const int number : list_numbered_entries(directory / "fdinfo")) {
      const fs::path path = directory / "fdinfo" / std::to_string(number);
      if (names_interface(path, interface_)) {
        common::FileDescriptor queue(
            static_cast<int>(::syscall(SYS_pidfd_getfd, process.get(), number, 0)));
        if (is_queue_of(queue, interface_)) {
          queues.push_back(std::move(queue));
          holder_ = {pid, path};
        }
      }
    }
    if (!queues.empty()) {
      break;
    }
  }
  return queues;
}

GuestQueues::GuestQueues(const std::string& interface) : interface_(interface) {
  queues_ = duplicate_queues();
  if (queues_.empty()) {
    throw std::runtime_error(fmt::format(
        "found no process with TAP device {} open; overlayd needs CAP_SYS_PTRACE", interface));
  }
  refresh_header_size();
}

GuestQueues::GuestQueues(std::string interface, std::vector<common::FileDescriptor> queues)
    : interface_(std::move(interface)), queues_(std::move(queues)) {
  refresh_header_size();
}

void GuestQueues::refresh_header_size() const { header_size_ = get_header_size(queues_.front()); }

bool GuestQueues::is_open_in_other_process() {
  // The device may have been renamed.
  if (ifreq request = {}; ::ioctl(queues_.front().get(), TUNGETIFF, &request) == 0) {
    interface_ = request.ifr_name;
  }
  // libvirt closes its descriptor once it has passed it to the hypervisor.
  return names_interface(holder_.fdinfo_path, interface_) || !duplicate_queues().empty();
}

bool GuestQueues::has_frames() const {
  return std::ranges::any_of(queues_, [](const common::FileDescriptor& queue) {
    pollfd entry = {.fd = queue.get(), .events = POLLIN};
    return ::poll(&entry, 1, 0) > 0 && (entry.revents & POLLIN) != 0;
  });
}

std::vector<datapath::OwnedFrame> GuestQueues::read_frames(uint64_t& invalid_count) const {
  std::vector<datapath::OwnedFrame> frames;
  if (is_abandoned_) {
    return frames;
  }
  is_abandoned_ = is_shaper_backlogged_.load();
  for (const common::FileDescriptor& queue : queues_) {
    const size_t header_size = header_size_;
    std::vector<uint8_t> buffer(header_size + datapath::kMaxGuestFrameSize);
    const iovec vector = {buffer.data(), buffer.size()};
    for (size_t count = 0; count < kMaxPacketCount; ++count) {
      const ssize_t size = read_packet(queue, vector);
      if (size < static_cast<ssize_t>(header_size + wire::kEthernetHeaderSize)) {
        break;
      }
      wire::offload::OffloadHeader header;
      std::memcpy(&header, buffer.data(), std::min(header_size, sizeof header));
      const size_t frame_count = frames.size();
      append_frames(header, std::span(buffer).subspan(header_size, size - header_size), frames);
      invalid_count += frames.size() == frame_count ? 1 : 0;
    }
  }
  return frames;
}

}  // namespace overlay::io::tap
