#include "protocol/leases/inbound_peer.h"

#include <utility>

namespace overlay::protocol {

bool InboundWorker::needs_reply_sweep(const wire::ControlMessage& request, Time now) {
  if (std::exchange(echoed_cookie_time, request.cookie.time_ns) != request.cookie.time_ns ||
      echoed_since == kNever) {
    echoed_since = now;
  }
  if (now - echoed_since < kPathTimeout ||
      !parse_payload<paths::SenderMapping>(request).is_unanswered()) {
    return false;
  }
  echoed_since = now;
  return true;
}

void InboundWorker::invalidate_receipts(Time now) {
  receipts.mark_incomplete(now);
  if (paths.needs_hashes()) {
    large_frame_hashes.invalidate(now);
  }
}

void InboundPeer::add_workers(size_t count, Time now) {
  while (workers_.size() < count) {
    workers_.push_back({InboundPaths(*record_, address_, workers_.size(), now)});
    workers_.back().last_request_time.fill(kDistantPast);
    may_have_fences_ |= workers_.back().paths.get_fenced_paths() != 0;
  }
}

InboundPaths& InboundPeer::edit_fences(uint8_t worker, Time now) {
  may_have_fences_ = true;
  return get_worker(worker, now).paths;
}

bool InboundPeer::fence_earlier_mappings(uint8_t worker, const paths::SenderMapping& mapping,
                                         Time issued_at, Time now) {
  // Most hosts have few workers, and the others need no memory.
  return worker < workers_.size()
             ? edit_fences(worker, now).fence_earlier_mappings(mapping, issued_at, now)
             : InboundPaths(*record_, address_, worker, now)
                   .fence_earlier_mappings(mapping, issued_at, now);
}

void InboundPeer::expire_fences(uint8_t worker, Time read_until) {
  if (worker < workers_.size()) {
    workers_[worker].paths.expire_fences(read_until);
  } else {
    InboundPaths(*record_, address_, worker, read_until).expire_fences(read_until);
  }
}

void InboundPeer::on_kernel_frames(Time end_time, Time now) {
  for (InboundWorker& worker : workers_) {
    visit_paths(get_format_paths(wire::kOldFormat), [&](PathId path) {
      worker.paths.on_uncounted_frames(path, end_time, now);
      worker.update_snapshot(path);
    });
  }
}

std::vector<std::pair<uint8_t, PathId>> InboundPeer::list_recent_workers(Time now) const {
  std::vector<std::pair<uint8_t, PathId>> recent_workers;
  for (size_t index = 0; index < workers_.size(); ++index) {
    if (now - std::ranges::max(workers_[index].last_request_time) < kLeaseDuration) {
      recent_workers.emplace_back(index, workers_[index].reply_path);
    }
  }
  return recent_workers;
}

bool InboundPeer::has_recent_request(Time now) const {
  return std::ranges::any_of(workers_, [&](const InboundWorker& worker) {
    return now - std::max(std::ranges::max(worker.last_request_time), worker.notified_at) <
           kFormatCloseDelay;
  });
}

void InboundPeer::invalidate_receipts(Time now) {
  for (InboundWorker& worker : workers_) {
    worker.invalidate_receipts(now);
  }
}

void InboundPeer::save(state::Peer& saved) const {
  saved.set_has_exception(has_exception_);
  for (const InboundWorker& worker : workers_) {
    state::Inbound& inbound = *saved.add_inbound();
    worker.receipts.save(inbound);
    worker.large_frame_hashes.save(inbound);
    worker.paths.save(inbound);
    for (const InboundStream& stream : worker.streams.get_all()) {
      write_stream(stream, *inbound.add_streams());
    }
    inbound.set_answered_incarnation(worker.answered_incarnation);
    inbound.set_reply_path(worker.reply_path);
    for (Time time : worker.last_request_time) {
      inbound.add_last_request_time(write_time(time));
    }
  }
}

void InboundPeer::restore(const state::Peer& saved, Time now) {
  check_state(saved.inbound_size() <= int{wire::kMaxWorkerCount}, "inbound record");
  has_exception_ = saved.has_exception();
  workers_.clear();
  for (const state::Inbound& inbound : saved.inbound()) {
    InboundWorker& worker = get_worker(workers_.size(), now);
    worker.receipts.restore(inbound, now);
    worker.receipts.mark_incomplete(inbound.is_offloaded() ? now : kDistantPast);
    worker.large_frame_hashes.restore(inbound);
    worker.paths.restore(inbound, now);
    for (const state::InboundStream& position : inbound.streams()) {
      check_state(position.next_numbers_size() == wire::kLaneCount, "stream position");
      InboundStream& stream = worker.streams.get_stream(position.stream_id(), /*is_new=*/false);
      stream.synchronized_ports = position.synchronized_ports();
      std::ranges::copy(position.next_numbers(), stream.next_numbers.begin());
    }
    worker.answered_incarnation = inbound.answered_incarnation();
    worker.reply_path = inbound.reply_path() % kPathCount;
    read_format_times(inbound.last_request_time(), worker.last_request_time);
  }
}

}  // namespace overlay::protocol
