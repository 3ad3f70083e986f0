// What the fabric records for the checkers. Link overlay_wire_recorder.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

namespace overlay::check {

/// What the fabric did with a packet.
enum class WireOutcome : uint8_t {
  /// Handed to the destination's device or ring, whether or not a process reads it.
  kDelivered,
  /// An extra copy, made by a rule, was handed to the destination.
  kDuplicated,
  /// Discarded because it exceeds the path's MTU.
  kTooBig,
  /// Discarded or rejected by a rule.
  kDroppedByRule,
  /// The destination does not exist, is down, or did not accept the packet within its lifetime.
  kUndeliverable,
};

/// A frame that is older than this when it is delivered or dropped has that time recorded.
inline constexpr int64_t kMaxPromptAge = 100'000'000;

/// Linux gives each flow its own source port, so 400 hosts would leave 20 million tracks. Above
/// this many endpoints, kernel VXLAN's delivered packets share the source port 0. The checker then
/// takes that port for a path with the nominal MTU, and can miss a signal whose MTU is too large.
inline constexpr size_t kMaxEndpointCountWithKernelPorts = 100;

namespace records {
class WireRecord;
}

/// Decodes tunnel packets with its own parser and keeps one bit per test frame. Not thread-safe:
/// each fabric thread has its own recorder and file.
class WireRecorder {
 public:
  /// `clock_offset_ns` turns this machine's CLOCK_MONOTONIC into reference time. `nominal_mtu` is
  /// the MTU of the hosts' underlay devices. `endpoint_count` covers all machines.
  WireRecorder(int64_t clock_offset_ns, uint32_t nominal_mtu, size_t endpoint_count = 0);
  ~WireRecorder();

  /// Call once for each UDP packet to port 4789 or 6081, control packets included, on the thread
  /// that routes it. That thread sees every packet of the path, so it also sees `mtu` rise again.
  /// `ip_packet` starts at the outer IPv4 header. `monotonic_ns` may be read once per batch.
  void record_path_mtu(std::span<const uint8_t> ip_packet, uint32_t mtu, int64_t monotonic_ns);
  /// Call once for each of those packets, on the machine and at the time of its final outcome.
  void record_packet(std::span<const uint8_t> ip_packet, WireOutcome outcome, int64_t monotonic_ns);
  /// Call for each packet that a thread, or the link from another machine, handles after its time.
  void record_lateness(int64_t lateness_ns, int64_t monotonic_ns) {
    if (lateness_ns >= kMinRecordedLateness) {
      add_lateness(lateness_ns, monotonic_ns);
    }
  }

  records::WireRecord build_record() const;
  /// Writes the record, by convention to OUTPUT_DIRECTORY/wire-THREAD.record.
  void write_record(const std::filesystem::path& path) const;

 private:
  static constexpr int64_t kMinRecordedLateness = 1'000'000;
  void add_lateness(int64_t lateness_ns, int64_t monotonic_ns);

  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace overlay::check
