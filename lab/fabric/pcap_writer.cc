#include "lab/fabric/pcap_writer.h"

#include "common/system_error.h"
#include "wire/pcap.h"

namespace overlay::fabric {

PcapWriter::PcapWriter(std::filesystem::path path)
    : path_(std::move(path)), file_(path_, std::ios::binary) {
  const wire::PcapFileHeader header;
  write_bytes(std::as_bytes(std::span(&header, 1)));
}

void PcapWriter::write_frame(wire::Bytes frame, int64_t time_ns) {
  const wire::PcapRecordHeader header(std::chrono::nanoseconds(time_ns), frame.size(),
                                      frame.size());
  const std::lock_guard lock(mutex_);
  write_bytes(std::as_bytes(std::span(&header, 1)));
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
