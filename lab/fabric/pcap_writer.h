#pragma once

#include <filesystem>
#include <fstream>
#include <mutex>

#include "wire/bytes.h"

namespace overlay::fabric {

/// Writes Ethernet frames in the pcap format with nanosecond timestamps. Thread-safe.
class PcapWriter {
 public:
  /// The constructor and both methods throw std::system_error.
  explicit PcapWriter(std::filesystem::path path);

  void write_frame(wire::Bytes frame, int64_t time_ns);
  void flush_file();

 private:
  void write_bytes(std::span<const std::byte> bytes);
  void check_file() const;

  std::filesystem::path path_;
  std::mutex mutex_;
  std::ofstream file_;
};

}  // namespace overlay::fabric
