#include "datapath/header_log.h"

#include <algorithm>

namespace overlay::datapath {

using protocol::get_digest_weight;

void HeaderLog::confirm(HeaderRecordPool& pool, uint64_t received_digest) {
  const uint64_t digest = received_digest - digest_offset_;
  const HeaderRecord* match = head_;
  while (match != nullptr && static_cast<int64_t>(match->digest - digest) < 0) {
    match = match->next;
  }
  if (match == nullptr || match->digest != digest) {
    return;
  }
  for (const HeaderRecord* end = match->next; head_ != end;) {
    pool.free(std::exchange(head_, head_->next));
  }
}

void HeaderLog::settle(HeaderRecordPool& pool, protocol::Time marker_time, uint64_t received_digest,
                       size_t path_mtu,
                       const std::function<void(const HeaderRecord&)>& on_too_big) {
  const HeaderRecord* end = head_;
  uint64_t oversize_weight = 0;
  for (; end != nullptr && end->sent_at < marker_time; end = end->next) {
    oversize_weight += end->outer_size > path_mtu ? get_digest_weight(end->outer_size) : 0;
  }
  const uint64_t marker_digest =
      end == nullptr ? sent_digest_ : end->digest - get_digest_weight(end->outer_size);
  const uint64_t missing_weight = marker_digest - (received_digest - digest_offset_);

  // The oversize frames sent before the MTU fell did arrive. If the newest ones account exactly for
  // what is missing, only those were dropped. Otherwise any of them may have been.
  const HeaderRecord* first_dropped = head_;
  for (; first_dropped != end && oversize_weight != missing_weight;
       first_dropped = first_dropped->next) {
    if (first_dropped->outer_size > path_mtu) {
      oversize_weight -= get_digest_weight(first_dropped->outer_size);
    }
  }
  for (const HeaderRecord* record = oversize_weight == missing_weight ? first_dropped : head_;
       record != end; record = record->next) {
    if (record->outer_size > path_mtu) {
      on_too_big(*record);
    }
  }
  discard_before(pool, marker_time);
  digest_offset_ = received_digest - marker_digest;
}

void HeaderLog::discard_before(HeaderRecordPool& pool, protocol::Time time) {
  while (!empty() && head_->sent_at < time) {
    pool.free(std::exchange(head_, head_->next));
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
