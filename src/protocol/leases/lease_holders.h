#pragma once

#include <array>
#include <map>
#include <span>

#include "protocol/leases/lease_release.h"
#include "protocol/runtime_record.h"

namespace overlay::protocol {

/// Who may still send to one worker in each format. Every grant is in the runtime record before it
/// is sent, so the next process knows too. When a format closes, its holders are asked to release
/// it as lease_release.h describes, and a silent one is waited out.
class LeaseHolders {
 public:
  struct Holder {
    wire::Format format;
    /// kAnonymous for all grants that cannot be released.
    wire::Ipv4Address address;
    uint8_t worker;

    // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
    auto operator<=>(const Holder&) const = default;
  };

  struct Request {
    Holder holder;
    wire::Cookie cookie;
    /// The number of requests since the holder's last reply.
    unsigned miss_count;
  };

  static constexpr wire::Ipv4Address kAnonymous = 0;

  LeaseHolders(RuntimeRecord& record, uint32_t worker_index, uint32_t worker_count)
      : record_(record), worker_index_(worker_index), worker_count_(worker_count) {}

  /// Call before a grant is sent. A holder that is granted a format by exception while it
  /// closes cannot release it.
  void on_grant(Holder holder, bool can_release, Time now);

  bool is_closing(wire::Format format) const { return closing_since_[format] != kNever; }
  /// The format is no longer granted. `peers` are the managed hosts of the tables.
  void start_closing(wire::Format format, std::span<const wire::Ipv4Address> peers, Time now);
  /// The format has closed, or is granted again.
  void stop_closing(wire::Format format) { closing_since_[format] = kNever; }

  /// Forgets the holders whose leases have expired, and returns the requests that are due.
  /// `round_trip` is the usual round-trip time to the peers.
  std::vector<Request> advance_time(Duration round_trip, Time now);
  void on_reply(wire::Ipv4Address address, const ReleaseMessage& reply, Time request_time,
                Time now);
  Time get_deadline() const { return deadline_; }
  /// True if no frame that was sent under a lease for the closing `format` can still arrive.
  bool is_released(wire::Format format) const;

 private:
  struct Entry {
    /// After this time, nothing that the holder sent is in the underlay.
    Time expires_at = kDistantPast;
    Time recorded_until = kDistantPast;
    /// Nothing is known of the peer, so its other workers may be holders too.
    bool stands_for_all_workers = false;
    wire::Cookie cookie;
    Time retry_at = kDistantPast;
    unsigned reply_count = 0;
    unsigned miss_count = 0;
  };

  using EntryMap = std::map<Holder, Entry>;

  bool is_received_here(const Holder& holder) const;
  void add_recorded_holders(wire::Format format);
  void add_unknown_holders(wire::Format format, std::span<const wire::Ipv4Address> peers, Time now);
  EntryMap::iterator remove_holder(EntryMap::iterator entry);

  RuntimeRecord& record_;
  uint32_t worker_index_;
  uint32_t worker_count_;
  EntryMap entries_;
  std::array<Time, wire::kFormatCount> closing_since_ = [] {
    std::array<Time, wire::kFormatCount> times;
    times.fill(kNever);
    return times;
  }();
  Time deadline_ = kNever;
};

}  // namespace overlay::protocol
