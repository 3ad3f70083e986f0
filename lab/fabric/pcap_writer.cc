#include "lab/fabric/pcap_writer.h"

#include <array>

#include "common/system_error.h"
#include "lab/fabric/clock.h"

namespace overlay::fabric {

PcapWriter::PcapWriter(std::filesystem::path path)
    : path_(std::move(path)), file_(path_, std::ios::binary) {
  const struct {
    uint32_t nanosecond_magic = 0xA1B23C4D;
    std::array<uint16_t, 2> version = {2, 4};
    std::array<uint32_t, 2> reserved = {};
    uint32_t snapshot_length = 65535;
    uint32_t link_type_ethernet = 1;
  } header;
  write_bytes(std::as_bytes(std::span(&header, 1)));
}

void PcapWriter::write_frame(wire::Bytes frame, int64_t time_ns) {
  const auto size = static_cast<uint32_t>(frame.size());
  const std::array<uint32_t, 4> header = {static_cast<uint32_t>(time_ns / kSecond),
                                          static_cast<uint32_t>(time_ns % kSecond), size, size};
  const std::lock_guard lock(mutex_);
  write_bytes(std::as_bytes(std::span(header)));
  write_bytes(std::as_bytes(frame));
}

void PcapWriter::flush_file() {
  const std::lock_guard lock(mutex_);
  file_.flush();
  check_file();
}

void PcapWriter::write_bytes(std::span<const std::byte> bytes) {
  file_.write(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  check_file();
}

void PcapWriter::check_file() const {
  if (!file_) {
    common::throw_system_error("write " + path_.string());
  }
}

}  // namespace overlay::fabric
