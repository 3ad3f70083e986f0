#include "datapath/header_log.h"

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

void HeaderLog::confirm(HeaderRecordPool& pool, uint64_t received_digest) {
  size_t record_count = 1;
  for (HeaderRecord* record = head_; record != nullptr; record = record->next, ++record_count) {
    if (record->digest == received_digest - digest_offset_) {
      pool.free(std::exchange(head_, record->next), record, record_count);
      is_aligned_ = true;
      return;
    }
  }
}

void HeaderLog::settle(HeaderRecordPool& pool, protocol::Time marker_time, uint64_t received_digest,
                       uint64_t receiver_incarnation, size_t path_mtu,
                       const std::function<void(const HeaderRecord&)>& on_too_big) {
  Records records;
  const HeaderRecord* end = head_;
  for (; end != nullptr && end->sent_at < marker_time; end = end->next) {
    records.push_back(end);
  }
  const uint64_t marker_digest = end == nullptr ? sent_digest_ : end->digest - end->get_hash();
  const uint64_t missing_sum = marker_digest - (received_digest - digest_offset_);
  // A restarted receiver has lost its digest.
  const bool is_comparable =
      std::exchange(receiver_incarnation_, receiver_incarnation) == receiver_incarnation &&
      is_aligned_;
  is_aligned_ = true;
  if (missing_sum != 0) {
    const std::optional<Records> lost =
        is_comparable ? find_size_loss(records, missing_sum, path_mtu) : std::nullopt;
    is_aligned_ = lost || end == nullptr;
    // Without an exact match, any oversize frame may have been dropped.
    for (const HeaderRecord* record : lost.value_or(select_larger(records, path_mtu))) {
      on_too_big(*record);
    }
  }
  discard_before(pool, marker_time);
  digest_offset_ = received_digest - marker_digest;
}

void HeaderLog::discard_before(HeaderRecordPool& pool, protocol::Time time) {
  while (!empty() && head_->sent_at < time) {
    HeaderRecord* record = std::exchange(head_, head_->next);
    pool.free(record, record, 1);
  }
}

void HeaderLog::forget_network(uint32_t vni) {
  for (HeaderRecord* record = head_; record != nullptr; record = record->next) {
    if (record->vni == vni) {
      record->vni = wire::kManagementVni;
    }
  }
}

void HeaderLog::save(state::Lane& saved) const {
  saved.set_sent_digest(sent_digest_);
  saved.set_digest_offset(digest_offset_);
  saved.set_receiver_incarnation(receiver_incarnation_);
  for (const HeaderRecord* record = head_; record != nullptr; record = record->next) {
    state::HeaderRecord& saved_record = *saved.add_records();
    saved_record.set_vni(record->vni);
    saved_record.set_sent_at(protocol::write_time(record->sent_at));
    saved_record.set_digest(record->digest);
    saved_record.set_outer_size(record->outer_size);
    saved_record.set_frame_size(record->frame_size);
    saved_record.set_min_overhead(record->min_overhead);
    saved_record.set_headers(record->headers.data(), record->headers.size());
  }
}

void HeaderLog::restore(HeaderRecordPool& pool, const state::Lane& saved) {
  sent_digest_ = saved.sent_digest();
  digest_offset_ = saved.digest_offset();
  receiver_incarnation_ = saved.receiver_incarnation();
  for (const state::HeaderRecord& saved_record : saved.records()) {
    protocol::check_state(saved_record.headers().size() == HeaderRecord::kHeadersSize,
                          "header record");
    const protocol::Time sent_at = protocol::read_time(saved_record.sent_at());
    HeaderRecord* record = pool.allocate();
    protocol::check_state(record != nullptr, "header record count");
    record->sent_at = sent_at;
    record->digest = saved_record.digest();
    record->vni = saved_record.vni();
    record->outer_size = saved_record.outer_size();
    record->frame_size = saved_record.frame_size();
    record->min_overhead = saved_record.min_overhead();
    std::ranges::copy(saved_record.headers(), record->headers.begin());
    link(record);
  }
}

}  // namespace overlay::datapath
