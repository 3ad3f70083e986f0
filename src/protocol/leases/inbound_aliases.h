#pragma once

#include <map>

#include "protocol/engine_state.pb.h"
#include "protocol/runtime_record.h"
#include "protocol/state_fields.h"
#include "wire/format.h"

namespace overlay::protocol {

/// Whether one peer's frames from further addresses identify their VM (wire/address_alias.h). Its
/// lease requests say so. If they do, any other frame from an unlisted address is from a VM that
/// this host's tables lack, and not from a gateway.
class InboundAliases {
 public:
  InboundAliases(RuntimeRecord& record, wire::Ipv4Address peer, uint32_t worker_index)
      : record_(record),
        key_{RecordKind::kInboundAliases, peer, worker_index},
        optional_until_(decode_time(record.find_entry(key_))),
        is_announced_(record.find_entry(key_).has_value()) {}

  bool are_required(Time now) const { return is_announced_ && now >= optional_until_; }

  void on_lease_request(bool uses_aliases, Time now) {
    if (!uses_aliases) {
      // The lease and a packet's lifetime.
      optional_until_ = now + kFormatCloseDelay;
    }
    set_announced(uses_aliases);
  }

  /// Keeps the latest wire/gateway_notice.h of each path.
  void on_gateway_notice(wire::Format format, uint16_t port, wire::MacAddress digest) {
    notice_digests_[make_path_key(format, port)] = digest;
  }
  bool has_gateway_notice(wire::Format format, uint16_t port, wire::MacAddress digest) const {
    const auto entry = notice_digests_.find(make_path_key(format, port));
    return entry != notice_digests_.end() && entry->second == digest;
  }

  void save(state::Peer& saved) const {
    saved.set_are_aliases_announced(is_announced_);
    saved.set_aliases_optional_until(write_time(optional_until_));
    saved.mutable_notice_digests()->insert(notice_digests_.begin(), notice_digests_.end());
  }

  void restore(const state::Peer& saved, Time now) {
    optional_until_ = saved.has_aliases_optional_until() ? read_time(saved.aliases_optional_until())
                                                         : now + kFormatCloseDelay;
    is_announced_ = record_.find_entry(key_).has_value();
    set_announced(saved.are_aliases_announced());
    notice_digests_ = {saved.notice_digests().begin(), saved.notice_digests().end()};
  }

 private:
  static uint32_t make_path_key(wire::Format format, uint16_t port) {
    return port % (wire::kMaxWorkerCount * wire::kLaneCount) * wire::kFormatCount + format;
  }

  void set_announced(bool is_announced) {
    if (std::exchange(is_announced_, is_announced) == is_announced) {
      return;
    }
    if (is_announced) {
      record_.put_entry(key_, encode_number(write_time(optional_until_)));
    } else {
      record_.erase_entry(key_);
    }
  }

  RuntimeRecord& record_;
  RecordKey key_;
  Time optional_until_;
  bool is_announced_;
  std::map<uint32_t, wire::MacAddress> notice_digests_;
};

}  // namespace overlay::protocol
