#include "daemon/port_capture.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/file.h"
#include "common/program.h"
#include "wire/pcap.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

constexpr std::chrono::milliseconds kReadInterval = 20ms;
constexpr std::chrono::milliseconds kReadTimeout = 5s;

volatile std::sig_atomic_t is_interrupted = 0;

/// A second signal ends the process, also while its output is blocked.
void catch_first_interrupt() {
  struct sigaction action = {};
  action.sa_handler = [](int) { is_interrupted = 1; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
}

template <typename Header>
std::string_view view_bytes(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

datapath::VmKey find_port(const PortTable& ports, const std::string& vm_name) {
  for (const auto& [key, entry] : ports.get_entries()) {
    if (entry.vm.name() == vm_name) {
      return key;
    }
  }
  throw std::runtime_error(fmt::format("vm '{}' has no port on this host", vm_name));
}

void set_observer(DataPlane& data_plane, datapath::VmKey vm,
                  const std::shared_ptr<CaptureBuffer>& buffer) {
  data_plane.run_on_workers([&](Worker& worker) { worker.set_frame_observer(vm, buffer); });
}

}  // namespace

CaptureBuffer::CaptureBuffer(const admin::CaptureRequest& request)
    : snapshot_length_(request.snapshot_length()), remaining_count_(request.max_frame_count()) {
  frames_.mutable_records()->reserve(kCapacityBytes);
}

void CaptureBuffer::on_frames(std::span<const wire::Bytes> frames) {
  const std::lock_guard lock(mutex_);
  const auto time = std::chrono::system_clock::now().time_since_epoch();
  std::string& records = *frames_.mutable_records();
  for (size_t index = 0; index < frames.size() && remaining_count_ != 0; ++index) {
    const wire::Bytes frame = frames[index];
    const wire::PcapRecordHeader header(time, std::min<size_t>(frame.size(), snapshot_length_),
                                        frame.size());
    if (records.size() + sizeof(header) + header.captured_size > kCapacityBytes) {
      frames_.set_missed_count(frames_.missed_count() + 1);
      continue;
    }
    records.append(view_bytes(header));
    records.append(reinterpret_cast<const char*>(frame.data()), header.captured_size);
    frames_.set_frame_count(frames_.frame_count() + 1);
    --remaining_count_;
  }
}

admin::CapturedFrames CaptureBuffer::take_frames() {
  admin::CapturedFrames frames;
  frames.mutable_records()->reserve(kCapacityBytes);  // So that no worker has to.
  const std::lock_guard lock(mutex_);
  frames.Swap(&frames_);
  return frames;
}

admin::CapturedFrames PortCaptures::handle_request(const admin::CaptureRequest& request,
                                                   const AdminConnection& connection,
                                                   DataPlane* data_plane) {
  if (data_plane == nullptr) {
    throw std::runtime_error("the host is not live yet");
  }
  end_closed_captures(data_plane);
  const datapath::VmKey vm = find_port(data_plane->get_ports(), request.vm_name());
  auto capture = std::ranges::find(captures_, vm, &Capture::vm);
  if (capture == captures_.end()) {
    capture = captures_.insert(capture, {connection, vm, std::make_shared<CaptureBuffer>(request)});
    set_observer(*data_plane, vm, capture->buffer);
    report_change();
  } else if (capture->connection.lock() != connection.lock()) {
    throw std::runtime_error(fmt::format("another client captures vm '{}'", request.vm_name()));
  }
  return capture->buffer->take_frames();
}

void PortCaptures::end_closed_captures(DataPlane* data_plane) {
  const size_t ended_count = captures_.remove_if([&](const Capture& capture) {
    if (capture.connection.expired() && data_plane != nullptr) {
      set_observer(*data_plane, capture.vm, nullptr);
    }
    return capture.connection.expired();
  });
  if (ended_count != 0) {
    report_change();
  }
}

void PortCaptures::report_change() const {
  std::vector<datapath::VmKey> vms;
  std::ranges::transform(captures_, std::back_inserter(vms), &Capture::vm);
  on_change_(vms);
}

void write_capture(const std::filesystem::path& runtime_directory,
                   const admin::CaptureRequest& request, std::chrono::duration<double> duration) {
  if (::isatty(STDOUT_FILENO) == 1) {
    throw common::InputError(
        "standard output is a terminal; redirect it, or pipe it to tcpdump -r -");
  }
  AdminChannel channel = AdminChannel::connect_to_daemon(runtime_directory);
  admin::Request message;
  *message.mutable_capture() = request;
  const auto read_frames = [&] {
    admin::Response response = channel.call_daemon(message, kReadTimeout);
    if (!response.error().empty()) {
      throw std::runtime_error(response.error());
    }
    return std::move(*response.mutable_captured_frames());
  };
  catch_first_interrupt();
  admin::CapturedFrames frames = read_frames();
  common::write_all(STDOUT_FILENO,
                    view_bytes(wire::PcapFileHeader{.snapshot_length = request.snapshot_length()}),
                    "standard output");
  uint64_t frame_count = 0;
  uint64_t missed_count = 0;
  const auto print_summary = [&] {
    fmt::print(stderr, "{} frames captured, {} missed because the buffer was full\n", frame_count,
               missed_count);
  };
  const auto end_time = std::chrono::steady_clock::now() + duration;
  for (bool is_last_read = false;;) {
    common::write_all(STDOUT_FILENO, frames.records(), "standard output");
    frame_count += frames.frame_count();
    missed_count += frames.missed_count();
    if (frame_count >= request.max_frame_count() || is_last_read) {
      break;
    }
    std::this_thread::sleep_for(kReadInterval);
    // The write may have blocked, so a read must follow the end.
    is_last_read = is_interrupted != 0 || std::chrono::steady_clock::now() >= end_time;
    try {
      frames = read_frames();
    } catch (const std::runtime_error& error) {
      print_summary();
      throw std::runtime_error(
          fmt::format("the capture ended early, without its latest frames: {}", error.what()));
    }
  }
  print_summary();
}

}  // namespace overlay::daemon
