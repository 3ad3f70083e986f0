#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "datapath/counters.h"
#include "datapath/encapsulation.h"
#include "datapath/list_index.h"
#include "datapath/transport/crash_log.h"
#include "protocol/leases/request_sink.h"
#include "protocol/state_fields.h"
#include "wire/frame_digest.h"

namespace overlay::datapath {

/// What a late too-big signal needs to know about a frame.
struct HeaderRecord {
  static constexpr size_t kHeadersSize = wire::kDigestedSize;

  HeaderRecord* next;
  /// Null, or the frame's entry, unless a newer frame has replaced that.
  CrashLog::LargeFrame* crash_entry;
  protocol::Time sent_at;
  /// When the frame was last sent again under its sequence number, or protocol::kDistantPast.
  protocol::Time retransmitted_at;
  /// The path's digest after this frame.
  uint64_t digest;
  uint32_t vni;
  uint16_t outer_size;
  uint16_t frame_size;
  /// Outer and tunnel header bytes in the smallest form that this frame may take.
  uint16_t min_overhead;
  /// An audit has found the frame's receipt.
  bool is_received;
  std::array<uint8_t, kHeadersSize> headers;
  /// See TooBigSignal.
  wire::MacAddress trailer;

  uint64_t get_hash() const { return wire::hash_large_frame(headers.data(), outer_size); }
  /// Keeps the next process from judging the frame again.
  void clear_crash_entry() const {
    if (crash_entry != nullptr && crash_entry->sent_at == sent_at) {
      crash_entry->sent_at = protocol::kDistantPast;
    }
  }
  static uint64_t get_digest(const HeaderRecord& record) { return record.digest; }
};

class HeaderLog;

/// Fixed storage for all header logs of a worker. Pages are touched only as they are first used.
class HeaderRecordPool {
 public:
  static constexpr size_t kCapacity = 32768;

  HeaderRecordPool() {
    records_.reserve(kCapacity);
    free_records_.reserve(kCapacity);
  }

  /// Null if every record is in use.
  HeaderRecord* allocate() {
    if (free_records_.empty()) {
      return records_.size() == kCapacity ? nullptr : &records_.emplace_back();
    }
    HeaderRecord* record = free_records_.back();
    free_records_.pop_back();
    if (free_records_.size() >= kPrefetchDistance) {
      const auto* bytes =
          reinterpret_cast<const uint8_t*>(free_records_[free_records_.size() - kPrefetchDistance]);
      for (size_t offset = 0; offset < sizeof(HeaderRecord); offset += 64) {
        __builtin_prefetch(bytes + offset);
      }
      __builtin_prefetch(bytes + sizeof(HeaderRecord) - 1);
    }
    return record;
  }

  void free(HeaderRecord* record) {
    record->clear_crash_entry();
    free_records_.push_back(record);
  }

  /// Frees the oldest records of the largest log, without a signal, and returns their number. The
  /// frames for a dead peer therefore cost no other peer its records.
  size_t evict_records();
  void add_logs(std::span<HeaderLog> logs) { log_groups_.push_back(logs); }
  void remove_logs(std::span<HeaderLog> logs);

  /// Past this point, confirmations are requested early.
  bool is_filling() const { return records_.size() - free_records_.size() > kCapacity / 8; }

 private:
  /// Frames evict a record from the cache before it is reused, and its prefetch waits behind
  /// theirs.
  static constexpr size_t kPrefetchDistance = 8;

  std::vector<HeaderRecord> records_;
  std::vector<HeaderRecord*> free_records_;
  std::vector<std::span<HeaderLog>> log_groups_;
};

/// The headers of one path's large frames, kept until their arrival is confirmed. If the path's MTU
/// has fallen silently, they yield the too-big signals.
///
/// The receiver sums wire::hash_large_frame() over the large frames that it gets and reports the
/// sum in its replies. A sum equal to ours after some frame confirms every frame up to that one,
/// without a probe. After a loss the path is measured, and the lost frames are identified: from the
/// difference of the sums if a low MTU alone explains it, and otherwise by an audit, which reads
/// the receiver's hashes.
class HeaderLog {
 public:
  /// The result of a path's last MTU round.
  struct Measurement {
    protocol::Time marker_time;
    /// The receiver's digest at the marker.
    uint64_t digest;
    uint64_t receiver_incarnation;
    /// Empty for a path that could not be measured.
    std::optional<uint16_t> mtu = std::nullopt;

    bool is_exceeded_by(const HeaderRecord& record) const {
      return mtu && record.outer_size > *mtu;
    }
  };

  struct AcknowledgementQuery {
    Measurement measurement;
    /// The receiver's digest after the receipts read so far.
    uint64_t digest;
    protocol::Time advanced_at;
    /// Receipts are missing for frames sent up to this time.
    protocol::Time unknown_until;
    /// An earlier frame without a receipt may have been lost to the receiver's crash.
    protocol::Time receiver_started_at = protocol::kDistantPast;
    protocol::Time retry_at = protocol::kDistantPast;
    unsigned attempt_count = 0;
  };

  /// Takes a frame that was lost, or that is oversize and not known to have arrived.
  using LossHandler = std::function<void(const HeaderRecord&, const Measurement&)>;

  bool empty() const { return head_ == nullptr; }
  size_t size() const { return record_count_; }
  protocol::Time get_oldest_time() const { return head_->sent_at; }
  /// Null unless an audit waits for receipts.
  AcknowledgementQuery* get_audit() const { return audit_.get(); }

  /// Returns the number of records that had to be evicted from any log.
  size_t append(HeaderRecordPool& pool, const CrashLog::LargeFrame& frame, CrashLog* crash_log) {
    HeaderRecord* record = pool.allocate();
    size_t evicted_count = 0;
    if (record == nullptr) [[unlikely]] {
      evicted_count = pool.evict_records();
      record = pool.allocate();
    }
    record->crash_entry = crash_log != nullptr ? &crash_log->large_frames.append(frame) : nullptr;
    record->sent_at = frame.sent_at;
    record->retransmitted_at = protocol::kDistantPast;
    record->vni = frame.vni;
    record->outer_size = frame.outer_size;
    record->frame_size = frame.frame_size;
    record->min_overhead = frame.min_overhead;
    record->is_received = false;
    record->headers = frame.headers;
    record->trailer = frame.trailer;
    sent_digest_ += record->get_hash();
    record->digest = sent_digest_;
    link(record);
    return evicted_count;
  }

  /// Frees the records that `received_digest` confirms.
  void confirm(HeaderRecordPool& pool, uint64_t received_digest, protocol::Time now);
  /// Takes the digest of a reply as the receiver's state, if no frame was in flight.
  void align(uint64_t received_digest, uint64_t receiver_incarnation, protocol::Time request_time);
  /// Frees the newest `count` records, as if their frames had not been sent.
  void remove_newest(HeaderRecordPool& pool, size_t count);
  /// The receiver has requested the frames with these hashes, so no earlier process of it has
  /// delivered them, and a missing receipt proves their loss.
  void on_retransmission(const absl::flat_hash_set<uint64_t>& hashes, protocol::Time now);
  /// Settles the records before the measurement's marker, or starts an audit of them.
  void settle(HeaderRecordPool& pool, const Measurement& measurement, protocol::Time now,
              const LossHandler& on_loss);
  void on_receipt_reply(HeaderRecordPool& pool, const wire::ControlMessage& reply,
                        protocol::Time now, const LossHandler& on_loss);
  /// Settles the audit's records without the remaining receipts.
  void abandon_audit(HeaderRecordPool& pool, protocol::Time now, const LossHandler& on_loss);
  /// Frees the oldest `count` records, without a signal.
  void discard_oldest(HeaderRecordPool& pool, size_t count);
  /// Frees the records sent before `time`, without a signal.
  void discard_before(HeaderRecordPool& pool, protocol::Time time);

  /// Leaves the frames in the CrashLog, even when their records are freed.
  void detach_crash_entries();
  /// Moves the records of `vni` to the management VNI, where no VM can get their signals.
  void purge_network(uint32_t vni);

  void save(state::HeaderLog& saved) const;
  void restore(HeaderRecordPool& pool, const state::HeaderLog& saved);

 private:
  /// Our digest before `record`, or after the last record if it is null.
  uint64_t get_digest_before(const HeaderRecord* record) const {
    return record == nullptr ? sent_digest_ : record->digest - record->get_hash();
  }
  /// Returns true if the receipts reach the audit's marker.
  bool mark_received(std::span<const uint64_t> receipts);
  void finish_audit(HeaderRecordPool& pool, protocol::Time now, const LossHandler& on_loss);
  /// Frees the records before `end`, at which the receiver's digest was `received_digest`.
  void free_before(HeaderRecordPool& pool, const HeaderRecord* end, uint64_t received_digest);
  void free_records(HeaderRecordPool& pool, const HeaderRecord* end) {
    while (head_ != end) {
      digest_index_.remove_head(*head_);
      pool.free(std::exchange(head_, head_->next));
      --record_count_;
    }
  }

  void link(HeaderRecord* record) {
    record->next = nullptr;
    (empty() ? head_ : tail_->next) = record;
    tail_ = record;
    ++record_count_;
  }

  HeaderRecord* head_ = nullptr;
  HeaderRecord* tail_ = nullptr;
  size_t record_count_ = 0;
  ListIndex<HeaderRecord, HeaderRecord::get_digest> digest_index_;
  uint64_t sent_digest_ = 0;
  /// The receiver's digest less ours, when no frame is in flight.
  uint64_t digest_offset_ = 0;
  uint64_t receiver_incarnation_ = 0;
  /// Replies to earlier requests may lack frames that have left the log.
  protocol::Time min_request_time_ = protocol::kDistantPast;
  std::unique_ptr<AcknowledgementQuery> audit_;
  /// False while `digest_offset_` may be wrong: a replayed marker can arrive behind later frames.
  bool is_aligned_ = true;
};

}  // namespace overlay::datapath
