#include "datapath/transport/resend_log.h"

#include <absl/container/flat_hash_set.h>

#include <optional>

#include "datapath/held_frame_codec.h"
#include "datapath/transport/backlog.h"

namespace overlay::datapath {
namespace {

using protocol::PathId;
using protocol::PathSet;
using protocol::Time;
using protocol::to_path_set;

/// The limit for a peer that acknowledges nothing, and for the copies that a handover passes on.
constexpr size_t kSmallCapacityBytes = size_t{4} << 20;
/// A path with this many unacknowledged frames pauses once a reply is overdue.
constexpr uint32_t kWindowFrameCount = 3071;
/// A path that fills its window in 30 ms sends this many in protocol::kPathTimeout.
constexpr size_t kPausedWindowCount = 4;
/// Among this many copies, some run has a given sum of hashes with a probability of 1 in 8,000.
constexpr size_t kMaxSearchedCopyCount = 1024;

bool is_same_frame(wire::FrameIdentity identity, const paths::LastFrame& last_frame) {
  return last_frame.fingerprint() > wire::kNoFrameFingerprint &&
         identity.fingerprint == last_frame.fingerprint() && identity.hash == last_frame.hash();
}

/// False if `copy` can only get a too-big signal on a path with `path_mtu`.
bool can_deliver(const SentFrame& copy, size_t path_mtu) {
  return copy.outer_size <= path_mtu || copy.encapsulation->may_omit_tags ||
         wire::is_fragmentable(copy.get_bytes());
}

/// The last copy of a run after `last` whose hashes add up to `sum`, or null.
const SentFrame* find_run_end(const SentFrame& last, uint32_t sum) {
  absl::flat_hash_set<uint32_t> prefix_sums;
  uint32_t prefix_sum = 0;
  for (const SentFrame* copy = last.next;
       copy != nullptr && prefix_sums.size() < kMaxSearchedCopyCount; copy = copy->next) {
    prefix_sums.insert(prefix_sum);
    prefix_sum += copy->identity.hash;
    if (prefix_sums.contains(prefix_sum - sum)) {
      return copy;
    }
  }
  return nullptr;
}

/// The newest frame that may have overtaken `last`, or null. The receiver's digest exceeds that of
/// the frames up to `last` by `excess_sum`. A request of `arrival_time` would have arrived with it.
const SentFrame* find_overtaking_frame(const SentFrame& last, uint32_t excess_sum,
                                       Time arrival_time) {
  const SentFrame* newest = find_run_end(last, excess_sum);
  // Beside a loss, no run matches. Then only the delay of `last` shows that it can be overtaken.
  if (newest == nullptr && arrival_time > last.sent_at + protocol::kPathTimeout) {
    for (const SentFrame* copy = last.next; copy != nullptr && copy->sent_at <= arrival_time;
         copy = copy->next) {
      newest = copy;
    }
  }
  return newest;
}

/// Makes the next frame of an empty `queue` follow `last_frame`.
void set_base_frame(SentQueue& queue, const paths::LastFrame& last_frame) {
  queue.last_acknowledged = {last_frame.fingerprint(), last_frame.hash()};
  queue.base_digest = last_frame.digest();
}

}  // namespace

Time get_last_delivery(protocol::Duration idle_time, Time now) {
  // The receiver's clock may be 2% faster than ours.
  return now - (idle_time - idle_time / 32);
}

ResendLog::~ResendLog() {
  for (const std::unique_ptr<SentQueue>& queue : queues_) {
    if (queue) {
      context_.sent_frames.free_frames(*queue, nullptr);
    }
  }
}

SentQueue& ResendLog::get_queue(PathId path) {
  queues_.resize(protocol::kPathCount);
  if (!queues_[path]) {
    queues_[path] =
        std::make_unique<SentQueue>(SentQueue{.base_digest = digest_seed_, .is_unused = true});
  }
  SentQueue& queue = *queues_[path];
  if (protocol::has_path(uncopied_paths_, path)) {
    uncopied_paths_ &= ~to_path_set(path);
    context_.sent_frames.free_frames(queue, nullptr);
    queue = {.uncopied_until = context_.now};
  }
  return queue;
}

PathSet ResendLog::get_full_window_paths() const {
  PathSet paths = 0;
  for (size_t path = 0; path < queues_.size(); ++path) {
    const SentQueue* queue = queues_[path].get();
    // A pause that the hold pool cannot sustain would only displace other frames.
    if (queue != nullptr && queue->frame_count >= kWindowFrameCount &&
        !context_.hold_pool.is_nearly_full({}, kPausedWindowCount * queue->byte_count)) {
      paths |= to_path_set(path);
    }
  }
  return paths;
}

void ResendLog::add_frame(PathId path, uint8_t lane,
                          const std::shared_ptr<const Encapsulation>& encapsulation,
                          const ValidatedFrame& frame, size_t outer_size) {
  SentFrames& sent_frames = context_.sent_frames;
  SentQueue& queue = get_queue(path);
  queue.is_unused = false;
  sent_frames.add_frame(queue, encapsulation, frame, lane, session_.is_unleased() ? 0 : outer_size,
                        context_.now);
  while (session_.is_unleased() && sent_frames.get_used_bytes() > kSmallCapacityBytes &&
         queue.byte_count > kSmallCapacityBytes / wire::kLaneCount) {
    sent_frames.evict_frame(queue);
  }
}

bool ResendLog::acknowledge_frames(SentQueue& queue, const paths::LastFrame& last_frame,
                                   Time last_delivery, Time arrival_time) {
  const bool is_acknowledged =
      is_same_frame(queue.last_acknowledged, last_frame) ||
      (has_digest_seed() && last_frame.fingerprint() == wire::kNoFrameFingerprint &&
       last_frame.digest() == digest_seed_ && queue.base_digest == digest_seed_);
  if (!queue.hash_index.contains_key(queue.head, last_frame.hash())) {
    return is_acknowledged;
  }
  bool is_match = is_acknowledged;
  const SentFrame* last = nullptr;
  uint32_t missing_sum = 0;
  uint32_t digest = queue.base_digest.value_or(0);
  for (const SentFrame* copy = queue.head; copy != nullptr && copy->sent_at <= last_delivery;
       copy = copy->next) {
    if (is_match && queue.base_digest && digest == last_frame.digest()) {
      break;
    }
    digest += copy->identity.hash;
    is_match = is_same_frame(copy->identity, last_frame);
    if (is_match) {
      last = copy;
      missing_sum = digest - last_frame.digest();
    }
  }
  if (last != nullptr) {
    const SentFrame* overtaking = nullptr;
    if (queue.base_digest && missing_sum != 0) {
      has_found_gap_ = true;
      small_losses_.on_gap(last_frame.path(), *queue.head, *last, missing_sum);
      overtaking = find_overtaking_frame(*last, -missing_sum, arrival_time);
    }
    queue.last_acknowledged = last->identity;
    // No frame up to the overtaking one may be sent again, so no fence may discard one either.
    queue.uncopied_until = overtaking != nullptr ? overtaking->sent_at : protocol::kDistantPast;
    queue.base_digest = last_frame.digest();
    context_.sent_frames.free_frames(queue, (overtaking != nullptr ? overtaking : last)->next);
  }
  return is_acknowledged || last != nullptr;
}

PathSet ResendLog::on_lease_reply(const paths::Status& status, Time request_time) {
  if (std::exchange(digest_seed_, status.digest_seed()) != status.digest_seed()) {
    digest_seed_received_at_ = context_.now;
    for (const std::unique_ptr<SentQueue>& queue : queues_) {
      if (queue) {
        // The digest may include earlier frames, which can only make more of them seem delivered.
        queue->base_digest = queue->head == nullptr ? std::optional(digest_seed_) : std::nullopt;
      }
    }
  }
  const auto get_idle_time = [&](int path) -> protocol::Duration {
    return path < status.idle_ms_size() ? std::chrono::milliseconds(status.idle_ms(path))
                                        : protocol::kLeaseDuration;
  };
  unidentified_paths_ = 0;
  protocol::visit_paths(protocol::kAllPaths, [&](PathId path) {
    unidentified_paths_ |= get_idle_time(path) < protocol::kLeaseDuration ? to_path_set(path) : 0;
  });
  PathSet incomplete_paths = 0;
  // The reply omits the last frame of an idle path, and its idle time hides the loss of a frame
  // that closely followed that one.
  protocol::visit_paths(protocol::kAllPaths & ~unidentified_paths_, [&](PathId path) {
    if (has_frames(path) &&
        context_.now - queues_[path]->tail->sent_at > protocol::kLeaseDuration / 2) {
      incomplete_paths |= to_path_set(path);
    }
  });
  for (const paths::LastFrame& last_frame : status.last_frames()) {
    if (last_frame.path() >= protocol::kPathCount) {
      continue;
    }
    const PathId path = last_frame.path();
    unidentified_paths_ &= ~to_path_set(path);
    SentQueue& queue = get_queue(path);
    if (queue.is_unused && last_frame.hash() != 0) {
      set_base_frame(queue, last_frame);
    }
    acknowledge_frames(queue, last_frame, get_last_delivery(get_idle_time(path), context_.now),
                       request_time - get_idle_time(path));
    if (queue.tail != nullptr) {
      incomplete_paths |= to_path_set(path);
    }
  }
  return incomplete_paths;
}

bool ResendLog::discard_ambiguous_frames(SentQueue& queue, uint32_t digest) {
  if (!has_digest_seed() || digest != digest_seed_) {
    return false;
  }
  if (!queue.base_digest) {
    const SentFrame* first = queue.head;
    while (first != nullptr && first->sent_at <= digest_seed_received_at_) {
      first = first->next;
    }
    context_.sent_frames.free_frames(queue, first);
    queue.base_digest = digest;
    queue.last_acknowledged = {};
  }
  return queue.base_digest == digest;
}

PathSet ResendLog::get_unrepeatable_paths(const protocol::LaneTable& lanes,
                                          const Backlog& backlog) const {
  PathSet paths = uncopied_paths_ | unidentified_paths_;
  size_t copied_bytes = 0;
  for (size_t path = 0; path < queues_.size(); ++path) {
    copied_bytes += queues_[path] ? queues_[path]->byte_count : 0;
    if (queues_[path] &&
        queues_[path]->uncopied_until > std::max(lanes.get_path(path).get_drained_until(session_),
                                                 context_.now - protocol::kSilenceDuration)) {
      paths |= to_path_set(path);
    }
  }
  // The copies would have to wait in the hold pool, whose capacity is extended meanwhile.
  return backlog.is_nearly_full(copied_bytes) ? protocol::kAllPaths : paths;
}

void ResendLog::pin_paths(PathSet paths) {
  for (size_t path = 0; path < queues_.size(); ++path) {
    if (queues_[path]) {
      queues_[path]->is_pinned = protocol::has_path(paths, path);
    }
  }
}

void ResendLog::take_lost_frames(const paths::LastFrame& last_frame, Time last_delivery,
                                 Time drained_until, const LossHandler& on_loss) {
  SentQueue& queue = get_queue(last_frame.path());
  const Time now = context_.now;
  // The path is FIFO, so nothing behind its last delivered frame has arrived.
  const bool is_found = acknowledge_frames(queue, last_frame, last_delivery);
  // A frame of the previous process precedes all copies. That is relied on only while the path can
  // hold one, because a frame that the underlay has altered matches no copy either.
  const Time start_time = context_.lane_record.get_start_time();
  const bool may_precede_copies =
      std::max(last_frame.fingerprint(), last_frame.first_discarded_fingerprint()) >
          wire::kNoFrameFingerprint &&
      drained_until < start_time && now - start_time < kMaxHoldTime;
  const SentFrame* first_lost = is_found || may_precede_copies ? queue.head : nullptr;
  for (const SentFrame* copy = queue.head; copy != nullptr; copy = copy->next) {
    if (copy->identity.fingerprint == last_frame.first_discarded_fingerprint() ||
        (first_lost == nullptr && copy->sent_at > last_delivery)) {
      first_lost = copy;
    }
  }
  take_frames(last_frame.path(), first_lost, drained_until, on_loss);
  queue.base_digest = last_frame.digest() != 0 ? std::optional(last_frame.digest()) : std::nullopt;
}

void ResendLog::on_final_report(const paths::LastFrame& last_frame) {
  SentQueue& queue = get_queue(last_frame.path());
  const bool is_base_uncertain =
      queue.uncopied_until != protocol::kDistantPast || queue.last_acknowledged.hash == 0;
  if (queue.head == nullptr && is_base_uncertain && last_frame.hash() != 0) {
    set_base_frame(queue, last_frame);
  }
}

std::optional<protocol::MissingFrame> ResendLog::find_missing_frame(
    const paths::LastFrame& last_frame, Time marker_time, Time drained_until, size_t path_mtu,
    const std::function<bool(const protocol::MissingFrame&)>& should_repeat) {
  SentQueue& queue = get_queue(last_frame.path());
  if (queue.is_unused && last_frame.hash() != 0) {
    set_base_frame(queue, last_frame);
  }
  if (queue.tail == nullptr || queue.tail->sent_at > marker_time || marker_time <= drained_until) {
    return std::nullopt;
  }
  discard_ambiguous_frames(queue, last_frame.digest());
  const SentFrame* first_lost =
      acknowledge_frames(queue, last_frame, marker_time) ? queue.head : nullptr;
  const SentFrame* copy = first_lost;
  while (copy != nullptr && (copy->sent_at <= drained_until || !can_deliver(*copy, path_mtu))) {
    copy = copy->next;
  }
  if (copy != nullptr) {
    const protocol::MissingFrame missing = {copy->sent_at, copy->outer_size, copy->is_repeat,
                                            copy->next == nullptr};
    if (should_repeat(missing)) {
      return missing;
    }
  }
  take_frames(last_frame.path(), first_lost, protocol::kNever, nullptr);
  // Whatever the path has delivered, the next frame follows it.
  set_base_frame(queue, last_frame);
  return std::nullopt;
}

bool ResendLog::has_missing_small_frame(const paths::LastFrame& last_frame, Time start_time,
                                        Time marker_time) {
  const SentQueue& queue = get_queue(last_frame.path());
  if (queue.base_digest != last_frame.digest()) {
    return false;
  }
  for (const SentFrame* copy = queue.head; copy != nullptr && copy->sent_at <= marker_time;
       copy = copy->next) {
    if (copy->sent_at > start_time && SmallFrameLosses::is_in_size_range(*copy)) {
      return true;
    }
  }
  return false;
}

void ResendLog::take_frames(PathId path, const SentFrame* first, Time drained_until,
                            const LossHandler& on_loss) {
  for (const SentFrame* copy = first; copy != nullptr; copy = copy->next) {
    if (copy->sent_at > drained_until && context_.now - copy->sent_at < kMaxHoldTime) {
      on_loss(*copy);
    } else {
      small_losses_.add_loss(path, *copy);
    }
  }
  context_.sent_frames.free_frames(get_queue(path), nullptr);
}

void ResendLog::save(state::Peer& saved, HeldFrameCodec& codec) const {
  state::ResendLog& saved_log = *saved.mutable_resend_log();
  saved_log.set_digest_seed(digest_seed_);
  saved_log.set_unidentified_paths(unidentified_paths_);
  PathSet uncopied_paths = uncopied_paths_;
  for (size_t path = 0; path < queues_.size(); ++path) {
    if (!queues_[path]) {
      continue;
    }
    const SentQueue& queue = *queues_[path];
    // More copies would prolong the handover's pause.
    if (queue.head != nullptr && !queue.is_pinned &&
        (session_.is_unleased() || context_.sent_frames.get_used_bytes() > kSmallCapacityBytes)) {
      uncopied_paths |= to_path_set(path);
      continue;
    }
    state::SentQueue& saved_queue = *saved_log.add_queues();
    saved_queue.set_path(path);
    saved_queue.set_uncopied_until(protocol::write_time(queue.uncopied_until));
    if (queue.base_digest) {
      saved_queue.set_base_digest(*queue.base_digest);
    }
    saved_queue.set_acknowledged_fingerprint(queue.last_acknowledged.fingerprint);
    saved_queue.set_acknowledged_hash(queue.last_acknowledged.hash);
    for (const SentFrame* copy = queue.head; copy != nullptr; copy = copy->next) {
      state::SentFrame& saved_copy = *saved_queue.add_frames();
      saved_copy.set_lane(copy->lane);
      saved_copy.set_outer_size(copy->outer_size);
      codec.save_frame(copy->get_bytes(), *copy->encapsulation, copy->sent_at,
                       *saved_copy.mutable_frame());
    }
  }
  saved_log.set_uncopied_paths(uncopied_paths);
  small_losses_.save(saved_log);
}

void ResendLog::restore(const state::Peer& saved, const HeldFrameCodec& codec) {
  const state::ResendLog& saved_log = saved.resend_log();
  digest_seed_ = saved_log.digest_seed();
  digest_seed_received_at_ = context_.now;
  unidentified_paths_ = saved_log.unidentified_paths();
  for (const state::SentQueue& saved_queue : saved_log.queues()) {
    protocol::check_state(saved_queue.path() < protocol::kPathCount, "path");
    SentQueue& queue = get_queue(saved_queue.path());
    queue.is_unused = false;
    queue.uncopied_until = protocol::read_time(saved_queue.uncopied_until());
    queue.base_digest =
        saved_queue.has_base_digest() ? std::optional(saved_queue.base_digest()) : std::nullopt;
    queue.last_acknowledged = {saved_queue.acknowledged_fingerprint(),
                               saved_queue.acknowledged_hash()};
    for (const state::SentFrame& saved_copy : saved_queue.frames()) {
      protocol::check_state(saved_copy.lane() < wire::kLaneCount, "lane index");
      const auto [frame, encapsulation] = codec.read_frame(saved_copy.frame());
      context_.sent_frames.add_frame(queue, encapsulation, frame, saved_copy.lane(),
                                     saved_copy.outer_size(),
                                     protocol::read_time(saved_copy.frame().enqueued_at()));
    }
  }
  uncopied_paths_ = saved_log.uncopied_paths();
  small_losses_.restore(saved_log);
}

}  // namespace overlay::datapath
