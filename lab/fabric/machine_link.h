#pragma once

#include "common/file_descriptor.h"
#include "lab/fabric/clock.h"
#include "lab/fabric/config.h"
#include "lab/fabric/record.h"

namespace overlay::fabric {

/// A TCP connection between one forwarding thread and its counterpart on another machine. Records
/// cross it in batches, in order and without loss.
class MachineLink {
 public:
  static constexpr size_t kInputCapacity = 256 << 10;

  MachineLink(common::FileDescriptor socket, int64_t batch_ns);

  int get_descriptor() const { return socket_.get(); }
  bool is_open() const { return socket_.is_valid(); }
  size_t get_queued_size() const { return output_.size() - sent_size_; }
  /// The time at which flush_records() has work.
  int64_t get_deadline_ns() const { return deadline_ns_; }

  void append_frame(const RecordHeader& header, wire::Bytes frame, int64_t now_ns);
  /// Sends as much as the socket accepts, if the batch is due.
  void flush_records(int64_t now_ns);
  /// Reads the socket once and returns whole records. They stay readable until the next call.
  wire::Bytes receive_records();

 private:
  void close_socket();

  common::FileDescriptor socket_;
  int64_t batch_ns_;
  int64_t deadline_ns_ = kNever;
  std::vector<uint8_t> output_;
  size_t sent_size_ = 0;
  std::vector<uint8_t> input_;
  /// The start of a record whose end has not arrived. It lies in `input_`.
  wire::Bytes partial_record_;
};

/// Connects every thread with every other machine, and returns the sockets by thread index, then by
/// machine index. Throws std::runtime_error if a machine is absent or configured differently.
std::vector<std::vector<common::FileDescriptor>> connect_machines(const Config& config);

}  // namespace overlay::fabric
