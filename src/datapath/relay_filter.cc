#include "datapath/relay_filter.h"

#include "datapath/move_state_fields.h"
#include "protocol/move_timer.h"

namespace overlay::datapath {
namespace {

/// How long direct frames wait for an old host that does not answer.
constexpr protocol::Duration kDrainTimeout = std::chrono::milliseconds(200);

}  // namespace

bool RelayFilter::admit_relayed_frame(const Key& key, uint64_t epoch, wire::Bytes frame,
                                      protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_[key];
  if (stream.direct_epoch >= epoch && now >= stream.ends_at) {
    return false;
  }
  stream.relayed_at = now;
  // The sender may flood any relayed frame, so that a direct copy follows.
  copies_.record_flood(key.first, frame, now);
  if (copies_.admit_pulled_copy(key.first, frame, now)) {
    return true;
  }
  // The direct copy is held, and each later frame has one too, which must not be overtaken.
  stream.ends_at = protocol::kDistantPast;
  return false;
}

RelayFilter::Verdict RelayFilter::check_direct_frame(const Key& key, uint64_t epoch,
                                                     wire::Bytes frame, protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_[key];
  const bool is_idle = now - stream.relayed_at > protocol::kMoveTimeout;
  if (stream.direct_epoch < epoch) {
    stream.direct_epoch = epoch;
    stream.ends_at = is_idle ? protocol::kDistantPast : now + kDrainTimeout;
  }
  // If the guest itself repeats `frame`, an equal one is no evidence of a flood.
  if (!is_idle && !copies_.is_repeated_frame(key.first, frame) &&
      !copies_.admit_direct_copy(key.first, frame, now, /*round_trip=*/{})) {
    return Verdict::kDiscard;
  }
  return now < stream.ends_at ? Verdict::kHold : Verdict::kDeliver;
}

void RelayFilter::limit_end_time(const Key& key, protocol::Time time) {
  const std::scoped_lock lock(mutex_);
  protocol::Time& ends_at = streams_[key].ends_at;
  ends_at = std::min(ends_at, time);
}

protocol::Time RelayFilter::get_end_time(const Key& key) {
  const std::scoped_lock lock(mutex_);
  return streams_[key].ends_at;
}

void RelayFilter::save(state::Engine& saved) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [key, stream] : streams_) {
    state::DirectSender& sender = *saved.add_direct_senders();
    write_vm_key(key.first, *sender.mutable_key());
    sender.set_sender(key.second);
    sender.set_epoch(stream.direct_epoch);
    sender.set_relay_ends_at(protocol::write_time(stream.ends_at));
    sender.set_relayed_at(protocol::write_time(stream.relayed_at));
  }
}

void RelayFilter::restore(const state::Engine& saved) {
  const std::scoped_lock lock(mutex_);
  for (const state::DirectSender& sender : saved.direct_senders()) {
    streams_[{read_vm_key(sender.key()), sender.sender()}] = {
        sender.epoch(), protocol::read_time(sender.relayed_at()),
        protocol::read_time(sender.relay_ends_at())};
  }
}

}  // namespace overlay::datapath
