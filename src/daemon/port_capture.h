// Packet capture on a port of any type. A client of the admin socket starts one, and then asks for
// its records at intervals. Frames that do not fit the buffer meanwhile are counted, not waited
// for.
#pragma once

#include <list>
#include <mutex>

#include "daemon/admin_server.h"
#include "daemon/data_plane.h"

namespace overlay::daemon {

/// The pcap records that the workers have written and the client has not yet read.
class CaptureBuffer final : public datapath::FrameObserver {
 public:
  static constexpr size_t kCapacityBytes = size_t{4} << 20;

  explicit CaptureBuffer(const admin::CaptureRequest& request);

  void on_frames(std::span<const wire::Bytes> frames) override;
  admin::CapturedFrames take_frames();

 private:
  const uint32_t snapshot_length_;
  std::mutex mutex_;
  uint64_t remaining_count_;
  admin::CapturedFrames frames_;
};

/// The running captures. Control thread only.
class PortCaptures {
 public:
  using Listener = std::function<void(const std::vector<datapath::VmKey>&)>;

  /// `on_change` gets the captured VMs whenever they have changed.
  explicit PortCaptures(Listener on_change) : on_change_(std::move(on_change)) {}

  /// Starts the connection's capture if it has none, and returns its new frames. Throws
  /// std::runtime_error if the VM has no port on this host or another client captures it.
  admin::CapturedFrames handle_request(const admin::CaptureRequest& request,
                                       const AdminConnection& connection, DataPlane* data_plane);
  /// Ends the captures whose clients have gone.
  void end_closed_captures(DataPlane* data_plane);

 private:
  struct Capture {
    AdminConnection connection;
    datapath::VmKey vm;
    std::shared_ptr<CaptureBuffer> buffer;
  };

  void report_change() const;

  Listener on_change_;
  std::list<Capture> captures_;
};

/// The client: writes a pcap file to standard output until `request.max_frame_count` frames have
/// been captured or `duration` has passed.
void write_capture(const std::filesystem::path& runtime_directory,
                   const admin::CaptureRequest& request, std::chrono::duration<double> duration);

}  // namespace overlay::daemon
