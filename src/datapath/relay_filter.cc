#include "datapath/relay_filter.h"

#include "protocol/move_timer.h"

namespace overlay::datapath {

bool RelayFilter::admit_relayed_frame(const Key& key, uint64_t epoch, wire::Bytes frame,
                                      protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_[key];
  if (stream.direct_epoch >= epoch) {
    return false;
  }
  stream.relayed_at = now;
  // The sender may flood any relayed frame, so that a direct copy follows.
  copies_.record_flood(key.first, frame, now);
  return copies_.admit_pulled_copy(key.first, frame, now);
}

bool RelayFilter::admit_direct_frame(const Key& key, uint64_t epoch, wire::Bytes frame,
                                     protocol::Time now) {
  const std::scoped_lock lock(mutex_);
  Stream& stream = streams_[key];
  stream.direct_epoch = std::max(stream.direct_epoch, epoch);
  return now - stream.relayed_at > protocol::kMoveTimeout ||
         copies_.admit_direct_copy(key.first, frame, now);
}

}  // namespace overlay::datapath
