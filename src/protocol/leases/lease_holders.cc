#include "protocol/leases/lease_holders.h"

#include <algorithm>
#include <utility>

#include "protocol/safeguard.h"

namespace overlay::protocol {
namespace {

using namespace std::chrono_literals;

/// After a reply, the next request follows in this interval, and without one after the timeout.
/// Both grow by two round trips, which a drain needs, and double.
constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMinTimeout = 20ms;
constexpr Duration kMaxInterval = 160ms;
/// Replies pace the requests, so that a slow underlay gets fewer of them.
constexpr size_t kMaxOutstandingCount = 32;
/// If the record is incomplete, any peer may be a holder. With more pairs of a worker and a peer
/// than this they are waited out, because a fleet that starts as a whole would flood its underlay.
constexpr size_t kMaxUnknownHolderCount = 16;

Duration double_interval(Duration interval, unsigned count) {
  return std::min(interval * (1 << std::min(count, 8U)), kMaxInterval);
}

RecordKey make_key(const LeaseHolders::Holder& holder) {
  return {RecordKind::kLeaseHolder, holder.format, holder.address, holder.worker};
}

}  // namespace

void LeaseHolders::on_grant(Holder holder, bool can_release, Time now) {
  if (!can_release) {
    holder.address = kAnonymous;
    holder.worker = worker_index_;
  }
  Entry& entry = entries_[holder];
  entry.expires_at = now + kFormatCloseDelay;
  if (is_enabled(Safeguard::kHolderRecord)) {
    extend_recorded_time(record_, make_key(holder), entry.expires_at, entry.recorded_until);
  }
  if (is_closing(holder.format)) {
    deadline_ = std::min(deadline_, entry.expires_at);
  }
}

bool LeaseHolders::is_received_here(const Holder& holder) const {
  const uint16_t source_port = wire::kFirstLanePort + holder.worker * wire::kLaneCount;
  return holder.address == kAnonymous ||
         wire::select_receive_worker(holder.address, source_port, worker_count_) == worker_index_;
}

void LeaseHolders::start_closing(wire::Format format, std::span<const wire::Ipv4Address> peers,
                                 Time now) {
  closing_since_[format] = deadline_ = now;
  for (auto& [holder, entry] : entries_) {
    if (holder.format == format) {
      entry = {.expires_at = entry.expires_at, .recorded_until = entry.recorded_until};
    }
  }
  add_recorded_holders(format);
  add_unknown_holders(format, peers, now);
}

void LeaseHolders::add_recorded_holders(wire::Format format) {
  for (const auto& [key, value] : record_.list_entries(RecordKind::kLeaseHolder, format)) {
    const Holder holder = {format, static_cast<wire::Ipv4Address>(key.second),
                           static_cast<uint8_t>(key.third)};
    if (is_received_here(holder)) {
      // This worker's own grants are later and exact.
      if (Entry& entry = entries_[holder]; entry.recorded_until < decode_time(value)) {
        entry.expires_at = entry.recorded_until = decode_time(value);
      }
    }
  }
}

void LeaseHolders::add_unknown_holders(wire::Format format,
                                       std::span<const wire::Ipv4Address> peers, Time now) {
  const Time expires_at = std::min(record_.get_complete_since(), now) + kFormatCloseDelay;
  if (expires_at <= now) {
    return;
  }
  const bool is_too_many = peers.size() * worker_count_ > kMaxUnknownHolderCount;
  for (const wire::Ipv4Address address : is_too_many ? std::span(&kAnonymous, 1) : peers) {
    Entry& entry = entries_[{format, address, 0}];
    entry.expires_at = std::max(entry.expires_at, expires_at);
    entry.stands_for_all_workers = true;
  }
}

LeaseHolders::EntryMap::iterator LeaseHolders::remove_holder(EntryMap::iterator entry) {
  // Another worker may be about to extend its anonymous entry.
  const Holder& holder = entry->first;
  if (holder.address != kAnonymous && is_received_here(holder)) {
    record_.erase_entry(make_key(holder));
  }
  return entries_.erase(entry);
}

std::vector<LeaseHolders::Request> LeaseHolders::advance_time(Duration round_trip, Time now) {
  std::vector<Request> requests;
  if (now < deadline_) {
    return requests;
  }
  deadline_ = kNever;
  size_t outstanding_count = std::ranges::count_if(entries_, [&](const auto& item) {
    return is_closing(item.first.format) && item.second.miss_count > 0 &&
           now < item.second.retry_at;
  });
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [holder, entry] = *position;
    if (now >= entry.expires_at) {
      position = remove_holder(position);
      continue;
    }
    if (is_closing(holder.format) && holder.address != kAnonymous) {
      if (now >= entry.retry_at && outstanding_count++ < kMaxOutstandingCount) {
        requests.push_back({holder, entry.cookie, entry.miss_count});
        entry.retry_at = now + double_interval(kMinTimeout + 2 * round_trip, entry.miss_count++);
      }
      deadline_ = std::min(deadline_, entry.retry_at);
    }
    if (is_closing(holder.format)) {
      deadline_ = std::min(deadline_, entry.expires_at);
    }
    ++position;
  }
  // Each call visits every holder, so the replies of a millisecond share one.
  deadline_ = std::max(deadline_, now + kMinPollInterval);
  return requests;
}

void LeaseHolders::on_reply(wire::Ipv4Address address, const ReleaseMessage& reply,
                            Time request_time, Time now) {
  const auto position = entries_.find({reply.format, address, reply.holder_worker});
  if (position == entries_.end() || request_time < closing_since_[reply.format]) {
    return;
  }
  Entry& entry = position->second;
  if (std::exchange(entry.stands_for_all_workers, false)) {
    for (uint8_t worker = 1; worker < reply.holder_worker_count; ++worker) {
      Time& expires_at = entries_[{reply.format, address, worker}].expires_at;
      expires_at = std::max(expires_at, entry.expires_at);
    }
  }
  entry.miss_count = 0;
  if (reply.is_released) {
    remove_holder(position);
  } else if (reply.cookie.incarnation != entry.cookie.incarnation) {
    entry.cookie = reply.cookie;
    entry.retry_at = now;
  } else {
    entry.retry_at =
        now + double_interval(kMinPollInterval + 2 * (now - request_time), entry.reply_count++);
  }
  deadline_ = std::min(deadline_, now + kMinPollInterval);
}

bool LeaseHolders::is_released(wire::Format format) const {
  const auto position = entries_.lower_bound({format, kAnonymous, 0});
  return is_closing(format) && (position == entries_.end() || position->first.format != format);
}

}  // namespace overlay::protocol
