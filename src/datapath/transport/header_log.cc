#include "datapath/transport/header_log.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <set>
#include <span>
#include <vector>

namespace overlay::datapath {
namespace {

using Records = std::vector<const HeaderRecord*>;

/// Bounds the work of one search. Sizes are tried from the largest down.
constexpr size_t kMaxThresholdCount = 64;
/// An eviction compares all logs, so it frees up to this many records at once.
constexpr size_t kMaxEvictionCount = 256;
/// Longer than the age of any record.
constexpr std::chrono::hours kMaxUptime(1);

Records select_larger(const Records& records, size_t size) {
  Records selected;
  std::ranges::copy_if(records, std::back_inserter(selected),
                       [&](const HeaderRecord* record) { return record->outer_size > size; });
  return selected;
}

/// The newest run of consecutive records whose hashes add up to `sum`.
std::optional<Records> find_run(const Records& records, uint64_t sum) {
  absl::flat_hash_map<uint64_t, size_t> suffix_starts = {{0, records.size()}};
  uint64_t suffix_sum = 0;
  for (size_t start = records.size(); start-- > 0;) {
    suffix_sum += records[start]->get_hash();
    if (const auto end = suffix_starts.find(suffix_sum - sum); end != suffix_starts.end()) {
      return Records(records.begin() + start, records.begin() + end->second);
    }
    suffix_starts.emplace(suffix_sum, start);
  }
  return std::nullopt;
}

/// A low MTU drops every frame above some size for some time. Returns the frames of that pattern
/// that account exactly for `missing_sum`.
std::optional<Records> find_size_loss(const Records& records, uint64_t missing_sum,
                                      size_t path_mtu) {
  std::set<size_t, std::greater<>> sizes;
  for (const HeaderRecord* record : records) {
    sizes.insert(record->outer_size - 1);
  }
  std::vector<size_t> thresholds = {path_mtu, 0};
  std::copy_n(sizes.begin(), std::min(sizes.size(), kMaxThresholdCount),
              std::back_inserter(thresholds));
  for (size_t threshold : thresholds) {
    if (std::optional<Records> run = find_run(select_larger(records, threshold), missing_sum)) {
      return run;
    }
  }
  return std::nullopt;
}

}  // namespace

size_t HeaderRecordPool::evict_records() {
  HeaderLog* largest = &log_groups_.front().front();
  for (const std::span<HeaderLog> logs : log_groups_) {
    HeaderLog& log = *std::ranges::max_element(logs, {}, &HeaderLog::size);
    largest = log.size() > largest->size() ? &log : largest;
  }
  const size_t count = std::min(kMaxEvictionCount, (largest->size() + 1) / 2);
  largest->discard_oldest(*this, count);
  return count;
}

void HeaderRecordPool::remove_logs(std::span<HeaderLog> logs) {
  std::erase_if(log_groups_,
                [&](std::span<HeaderLog> group) { return group.data() == logs.data(); });
}

void HeaderLog::discard_oldest(HeaderRecordPool& pool, size_t count) {
  const HeaderRecord* end = head_;
  for (; count != 0; --count, end = end->next) {
    if (end->next == nullptr) {
      min_request_time_ = end->sent_at;
    }
  }
  free_records(pool, end);
  if (empty()) {
    audit_.reset();
  }
}

void HeaderLog::confirm(HeaderRecordPool& pool, uint64_t received_digest, protocol::Time now) {
  if (audit_ || !digest_index_.contains_key(head_, received_digest - digest_offset_)) {
    return;
  }
  for (const HeaderRecord* record = head_; record != nullptr; record = record->next) {
    if (record->digest == received_digest - digest_offset_) {
      free_records(pool, record->next);
      is_aligned_ = true;
      min_request_time_ = empty() ? now : min_request_time_;
      return;
    }
  }
}

void HeaderLog::align(uint64_t received_digest, uint64_t receiver_incarnation,
                      protocol::Time request_time) {
  if (empty() && request_time > min_request_time_) {
    digest_offset_ = received_digest - sent_digest_;
    receiver_incarnation_ = receiver_incarnation;
    min_request_time_ = request_time;
    is_aligned_ = true;
  }
}

void HeaderLog::settle(HeaderRecordPool& pool, const Measurement& measurement, protocol::Time now,
                       const LossHandler& on_loss) {
  if (audit_ || measurement.marker_time < min_request_time_) {
    return;
  }
  Records records;
  const HeaderRecord* end = head_;
  for (; end != nullptr && end->sent_at < measurement.marker_time; end = end->next) {
    records.push_back(end);
  }
  const uint64_t missing_sum = get_digest_before(end) + digest_offset_ - measurement.digest;
  const uint64_t first_digest = get_digest_before(head_) + digest_offset_;
  // A restarted receiver has lost its digest. If its receipts hold ours, that is from the new
  // process.
  const bool has_restart_risk =
      receiver_incarnation_ != measurement.receiver_incarnation && first_digest == 0;
  const bool is_comparable =
      receiver_incarnation_ == measurement.receiver_incarnation && is_aligned_;
  std::optional<Records> lost;
  if (missing_sum == 0 || (records.empty() && end == nullptr)) {
    lost.emplace();
  } else if (is_comparable) {
    lost = find_size_loss(records, missing_sum, measurement.mtu.value_or(0));
  }
  receiver_incarnation_ = measurement.receiver_incarnation;
  if (lost) {
    for (const HeaderRecord* record : *lost) {
      on_loss(*record, measurement);
    }
    free_before(pool, end, measurement.digest);
    is_aligned_ = true;
    min_request_time_ = empty() ? now : min_request_time_;
    return;
  }
  audit_ = std::make_unique<AcknowledgementQuery>(AcknowledgementQuery{
      .measurement = measurement,
      .digest = first_digest,
      .advanced_at = now,
      .unknown_until =
          is_aligned_ && !has_restart_risk ? protocol::kDistantPast : protocol::kNever});
}

void HeaderLog::on_receipt_reply(HeaderRecordPool& pool, const wire::ControlMessage& reply,
                                 protocol::Time now, const LossHandler& on_loss) {
  if (!audit_ || protocol::get_request_time(reply) < audit_->advanced_at) {
    return;
  }
  if (reply.cookie.incarnation != receiver_incarnation_) {
    abandon_audit(pool, now, on_loss);
    return;
  }
  if (std::exchange(audit_->digest, reply.receipt_digest) != reply.receipt_digest) {
    audit_->unknown_until = protocol::kNever;
  }
  // The earliest possible time of the start counts, because a needless event is harmless and a
  // missing signal is not.
  const protocol::Duration uptime(
      std::clamp<int64_t>(reply.uptime_ns, 0, protocol::Duration(kMaxUptime).count()));
  audit_->receiver_started_at =
      protocol::get_request_time(reply) - protocol::add_drift_margin(uptime);
  if (reply.receipt_digest == 0) {
    // These are all receipts since the receiver's start.
    audit_->unknown_until = std::min(audit_->unknown_until, audit_->receiver_started_at);
  }
  if (mark_received(reply.receipts) || reply.receipts.size() < wire::kMaxReceiptCount) {
    finish_audit(pool, now, on_loss);
    return;
  }
  // Replies to the copies of this page's request are older.
  audit_->advanced_at = now;
  audit_->retry_at = protocol::kDistantPast;
  audit_->attempt_count = 0;
}

bool HeaderLog::mark_received(std::span<const uint64_t> receipts) {
  absl::flat_hash_map<uint64_t, size_t> receipt_counts;
  for (const uint64_t hash : receipts) {
    if (audit_->digest == audit_->measurement.digest) {
      break;
    }
    audit_->digest += hash;
    ++receipt_counts[hash];
  }
  bool has_passed_marker = false;
  for (HeaderRecord* record = head_; record != nullptr && !receipt_counts.empty();
       record = record->next) {
    const auto entry =
        record->is_received ? receipt_counts.end() : receipt_counts.find(record->get_hash());
    if (entry != receipt_counts.end()) {
      record->is_received = true;
      audit_->unknown_until = std::min(audit_->unknown_until, record->sent_at);
      has_passed_marker |= record->sent_at >= audit_->measurement.marker_time;
      if (--entry->second == 0) {
        receipt_counts.erase(entry);
      }
    }
  }
  return has_passed_marker || audit_->digest == audit_->measurement.digest;
}

void HeaderLog::abandon_audit(HeaderRecordPool& pool, protocol::Time now,
                              const LossHandler& on_loss) {
  audit_->unknown_until = protocol::kNever;
  audit_->digest = audit_->measurement.digest;
  finish_audit(pool, now, on_loss);
}

void HeaderLog::finish_audit(HeaderRecordPool& pool, protocol::Time now,
                             const LossHandler& on_loss) {
  const std::unique_ptr<AcknowledgementQuery> audit = std::move(audit_);
  // The path is FIFO, so a frame without a receipt is lost if a later one has arrived.
  const HeaderRecord* end = head_;
  for (const HeaderRecord* record = head_; record != nullptr; record = record->next) {
    if (record->sent_at < audit->measurement.marker_time || record->is_received) {
      end = record->next;
    }
  }
  for (const HeaderRecord* record = head_; record != end; record = record->next) {
    const bool expects_receipt =
        record->sent_at > audit->unknown_until &&
        std::max(record->sent_at, record->retransmitted_at) > audit->receiver_started_at;
    if (!record->is_received && (expects_receipt || audit->measurement.is_exceeded_by(*record))) {
      on_loss(*record, audit->measurement);
    }
  }
  free_before(pool, end, audit->digest);
  // After a gap in the receipts, the audit may have passed those of the remaining frames.
  is_aligned_ = empty() || audit->unknown_until != protocol::kNever;
  min_request_time_ = now;
}

void HeaderLog::free_before(HeaderRecordPool& pool, const HeaderRecord* end,
                            uint64_t received_digest) {
  free_records(pool, end);
  digest_offset_ = received_digest - get_digest_before(end);
}

void HeaderLog::discard_before(HeaderRecordPool& pool, protocol::Time time) {
  const HeaderRecord* end = head_;
  while (end != nullptr && end->sent_at < time) {
    end = end->next;
  }
  if (end != head_) {
    audit_.reset();
    free_before(pool, end, get_digest_before(head_) + digest_offset_);
  }
}

void HeaderLog::remove_newest(HeaderRecordPool& pool, size_t count) {
  std::vector<HeaderRecord*> records;
  record_count_ = 0;
  digest_index_.clear();
  for (HeaderRecord* record = std::exchange(head_, nullptr); record != nullptr;
       record = record->next) {
    records.push_back(record);
  }
  for (; count != 0 && !records.empty(); --count, records.pop_back()) {
    sent_digest_ = get_digest_before(records.back());
    pool.free(records.back());
  }
  for (HeaderRecord* record : records) {
    link(record);
  }
  if (empty()) {
    audit_.reset();
  }
}

void HeaderLog::on_retransmission(const absl::flat_hash_set<uint64_t>& hashes, protocol::Time now) {
  for (HeaderRecord* record = head_; record != nullptr; record = record->next) {
    if (hashes.contains(record->get_hash())) {
      record->retransmitted_at = now;
    }
  }
}

void HeaderLog::detach_crash_entries() {
  for (HeaderRecord* record = head_; record != nullptr; record = record->next) {
    record->crash_entry = nullptr;
  }
}

void HeaderLog::purge_network(uint32_t vni) {
  for (HeaderRecord* record = head_; record != nullptr; record = record->next) {
    if (record->vni == vni) {
      record->vni = wire::kManagementVni;
      record->clear_crash_entry();
    }
  }
}

void HeaderLog::save(state::HeaderLog& saved) const {
  saved.set_sent_digest(sent_digest_);
  saved.set_digest_offset(digest_offset_);
  // The next process repeats an audit, and must not take the digests for comparable.
  const bool may_lack_receipts = audit_ && audit_->unknown_until != protocol::kDistantPast;
  saved.set_receiver_incarnation(may_lack_receipts ? 0 : receiver_incarnation_);
  for (const HeaderRecord* record = head_; record != nullptr; record = record->next) {
    state::HeaderRecord& saved_record = *saved.add_records();
    saved_record.set_vni(record->vni);
    saved_record.set_sent_at(protocol::write_time(record->sent_at));
    saved_record.set_digest(record->digest);
    saved_record.set_outer_size(record->outer_size);
    saved_record.set_frame_size(record->frame_size);
    saved_record.set_min_overhead(record->min_overhead);
    saved_record.set_headers(record->headers.data(), record->headers.size());
    saved_record.set_trailer(record->trailer);
  }
}

void HeaderLog::restore(HeaderRecordPool& pool, const state::HeaderLog& saved) {
  sent_digest_ = saved.sent_digest();
  digest_offset_ = saved.digest_offset();
  receiver_incarnation_ = saved.receiver_incarnation();
  for (const state::HeaderRecord& saved_record : saved.records()) {
    protocol::check_state(saved_record.headers().size() == HeaderRecord::kHeadersSize,
                          "header record");
    const protocol::Time sent_at = protocol::read_time(saved_record.sent_at());
    HeaderRecord* record = pool.allocate();
    protocol::check_state(record != nullptr, "header record count");
    record->crash_entry = nullptr;
    record->sent_at = sent_at;
    record->retransmitted_at = protocol::kDistantPast;
    record->digest = saved_record.digest();
    record->vni = saved_record.vni();
    record->outer_size = saved_record.outer_size();
    record->frame_size = saved_record.frame_size();
    record->min_overhead = saved_record.min_overhead();
    record->trailer = saved_record.trailer();
    record->is_received = false;
    std::ranges::copy(saved_record.headers(), record->headers.begin());
    link(record);
  }
}

}  // namespace overlay::datapath
