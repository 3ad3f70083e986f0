#include "datapath/transport/size_losses.h"

#include <algorithm>

#include "datapath/hold_pool.h"
#include "datapath/transport/offload.h"
#include "protocol/transport/path_messages.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::kNever;
using protocol::Path;
using protocol::PathId;
using protocol::Time;
using wire::get_sequence_distance;

constexpr size_t kMaxLossCount = 32768;
/// Copies of a receipt request that was not answered.
constexpr unsigned kReceiptRetryCopyCount = 4;
constexpr uint32_t kMaxOvertakenCount = 256;

uint32_t get_sample_hash(wire::Bytes headers, size_t frame_size) {
  return wire::hash_sample(wire::get_frame_sample(headers), frame_size);
}

Duration read_duration(uint64_t nanoseconds) {
  // Longer than the age of any frame.
  return Duration(std::min<uint64_t>(nanoseconds, Duration(1h).count()));
}

void save_frame(const CrashLog::LargeFrame& frame, bool is_certain, state::SizeLoss& saved) {
  saved.set_path(frame.path);
  saved.set_is_certain(is_certain);
  state::HeaderRecord& record = *saved.mutable_record();
  record.set_vni(frame.vni);
  record.set_sent_at(protocol::write_time(frame.sent_at));
  record.set_outer_size(frame.outer_size);
  record.set_frame_size(frame.frame_size);
  record.set_min_overhead(frame.min_overhead);
  record.set_headers(frame.headers.data(), frame.headers.size());
  record.set_trailer(frame.trailer);
}

}  // namespace

protocol::PathSet SizeLosses::get_paths() const {
  protocol::PathSet paths = 0;
  for (const auto& [path, entry] : paths_) {
    paths |= protocol::to_path_set(path);
  }
  return paths;
}

bool SizeLosses::has_frames(uint8_t lane, Time time) const {
  return std::ranges::any_of(paths_, [&](const auto& item) {
    return environment_.lanes.get_path(item.first).get_health() != Path::Health::kDead &&
           std::ranges::any_of(item.second.losses, [&](const Loss& loss) {
             return protocol::has_lane(loss.lanes, lane) && loss.frame.sent_at <= time;
           });
  });
}

bool SizeLosses::is_measurable(PathId path) const {
  const protocol::PeerSession& session = environment_.session;
  const wire::Format format = protocol::get_format(path);
  // An unmanaged host has its agent until it gives the old format's port to the kernel.
  return (session.can_mark(format) || (session.is_unleased() && format == wire::kOldFormat)) &&
         !session.is_unreachable(format) && wire::has_format(session.get_build_formats(), format) &&
         environment_.lanes.get_path(path).get_health() != Path::Health::kDead;
}

void SizeLosses::add_loss(const Loss& loss) {
  if (loss_count_ == kMaxLossCount) {
    ++environment_.counters[kHeaderLogOverflow];
    CrashLog::clear_entry(loss.crash_entry, loss.frame.sent_at);
    return;
  }
  ++loss_count_;
  paths_[loss.frame.path].losses.push_back(loss);
}

void SizeLosses::add_packet(PathId path, SentPacket& packet, const Evidence& evidence) {
  if (packet.outer_size <= protocol::kMinPathMtu ||
      environment_.store.is_forgotten(packet.encapsulation->source.vni, packet.sent_at)) {
    return;
  }
  Loss loss = {.frame = packet.describe_frame(environment_.peer, path),
               .crash_entry = environment_.store.take_crash_entry(packet),
               .evidence = evidence,
               .frame_count = packet.frame_count,
               .lanes = static_cast<protocol::LaneSet>(1U << packet.lane)};
  // A frame that has overtaken others in a kernel can be part of an earlier report's count.
  loss.evidence.start_count -= evidence.may_be_late ? kMaxOvertakenCount : 0;
  loss.evidence.may_be_late |= packet.encapsulation->has_loss_repair;
  loss.query_time = packet.is_offloaded ? packet.sent_at + kOffloadQueueTime : loss.query_time;
  // The record of an aggregate lacks the samples of its frames.
  loss.phase = evidence.is_certain       ? Phase::kLost
               : packet.frame_count != 1 ? Phase::kUnknown
                                         : Phase::kAwaitingQuery;
  add_loss(loss);
}

void SizeLosses::restore_frame(const CrashLog::LargeFrame& frame) {
  if (frame.path < protocol::kPathCount && frame.min_overhead < protocol::kMinPathMtu) {
    add_loss({.frame = frame, .crash_entry = environment_.store.add_crash_entry(frame)});
  }
}

void SizeLosses::on_repair_sent(wire::Bytes frame, Time now) {
  if (now >= repair_expiry_at_) {
    repair_expiry_at_ = now + kMaxHoldTime;
    absl::erase_if(repair_times_,
                   [&](const auto& item) { return now - item.second > kMaxHoldTime; });
  }
  if (frame.size() >= wire::kRecordedHeadersSize && repair_times_.size() < kMaxLossCount) {
    repair_times_[get_sample_hash(frame, frame.size())] = now;
  }
}

void SizeLosses::purge_network(uint32_t vni) {
  for (auto& [path, entry] : paths_) {
    for (Loss& loss : entry.losses) {
      loss.phase = loss.frame.vni == vni ? Phase::kSettled : loss.phase;
    }
  }
}

Time SizeLosses::start_query(PathLosses& entry, PathId path, Time passed_until, bool has_receipts,
                             Time now) {
  const Evidence* first = nullptr;
  const Evidence* last = nullptr;
  bool has_range = true;
  bool may_be_late = false;
  Time next_time = kNever;
  for (Loss& loss : entry.losses) {
    if (loss.phase == Phase::kAwaitingQuery && now < loss.query_time) {
      next_time = std::min(next_time, loss.query_time);
    } else if (loss.phase == Phase::kAwaitingQuery && loss.frame.sent_at <= passed_until) {
      loss.phase = has_receipts ? Phase::kQueried : Phase::kUnknown;
      // The counts of another process of the receiver are unrelated.
      has_range &=
          loss.evidence.missing_count != 0 &&
          (last == nullptr || loss.evidence.end_count - last->end_count <= UINT32_MAX / 256);
      may_be_late |= loss.evidence.may_be_late;
      first = first != nullptr ? first : &loss.evidence;
      last = &loss.evidence;
    }
  }
  if (first == nullptr || !has_receipts) {
    return next_time;
  }
  paths::ReceiptQuery& request = entry.query.emplace(Query{.advanced_at = now}).request;
  request.set_path(path);
  if (has_range) {
    request.set_start_count(first->start_count);
  }
  if (has_range && !may_be_late) {
    request.set_end_count(last->end_count);
  }
  return next_time;
}

Time SizeLosses::send_query(Query& query, protocol::RequestSink& sink, Time now) const {
  const protocol::PeerSession& session = environment_.session;
  if (now >= query.retry_at) {
    const unsigned attempt = query.attempt_count++;
    query.retry_at = now + session.get_round_trip().get_timeout(attempt, now);
    for (unsigned copy = 0; copy < (attempt == 0 ? 1 : kReceiptRetryCopyCount); ++copy) {
      // The request takes any route, because the path itself may be dead.
      wire::ControlMessage request =
          session.make_routed_request(wire::MessageType::kReceiptRequest, now, copy);
      protocol::set_payload(request, query.request);
      sink.send_request(request);
    }
  }
  return query.retry_at;
}

void SizeLosses::on_receipt_reply(const wire::ControlMessage& reply, Time now) {
  const auto page = protocol::parse_payload<paths::ReceiptPage>(reply);
  const Time request_time = protocol::get_request_time(reply);
  const auto item = paths_.find(page.path());
  if (item == paths_.end() || !item->second.query ||
      !wire::has_capability(reply.capabilities, wire::Capability::kPathCounts)) {
    return;
  }
  Query& query = *item->second.query;
  if (request_time < query.advanced_at || page.first_index() != query.request.first_index()) {
    return;
  }
  const uint64_t incarnation = std::exchange(query.incarnation, reply.cookie.incarnation);
  if (incarnation != 0 && incarnation != query.incarnation) {
    finish_query(item->second, kNever, kNever);
    return;
  }
  query.receipts.insert(query.receipts.end(), page.receipts().begin(), page.receipts().end());
  if (page.next_index() == 0) {
    // The earliest possible time of the start counts, because a needless event after a crash is
    // harmless and a missing signal is not.
    finish_query(item->second,
                 page.has_complete_ns()
                     ? protocol::get_latest_time(read_duration(page.complete_ns()), now)
                     : protocol::kDistantPast,
                 request_time - protocol::add_drift_margin(read_duration(reply.uptime_ns)));
  } else if (query.receipts.size() > 2 * protocol::ReceiptLog::kGenerationSize) {
    finish_query(item->second, kNever, kNever);
  } else {
    query.request.set_first_index(page.next_index());
    query.advanced_at = now;
    query.retry_at = protocol::kDistantPast;
    query.attempt_count = 0;
  }
}

void SizeLosses::finish_query(PathLosses& entry, Time complete_since, Time started_at) {
  absl::flat_hash_map<uint32_t, std::vector<uint32_t>> counts_by_hash;
  for (const uint64_t receipt : entry.query.value().receipts) {
    counts_by_hash[receipt >> 32].push_back(static_cast<uint32_t>(receipt));
  }
  entry.query.reset();
  for (Loss& loss : entry.losses) {
    if (loss.phase != Phase::kQueried) {
      continue;
    }
    const Evidence& evidence = loss.evidence;
    const uint32_t hash = get_sample_hash(loss.frame.headers, loss.frame.frame_size);
    std::vector<uint32_t>& counts = counts_by_hash[hash];
    const auto receipt = std::ranges::find_if(counts, [&](uint32_t count) {
      return evidence.missing_count == 0 ||
             (get_sequence_distance(evidence.start_count, count) > 0 &&
              (evidence.may_be_late || get_sequence_distance(count, evidence.end_count) >= 0));
    });
    if (receipt != counts.end()) {
      counts.erase(receipt);
      loss.phase = Phase::kSettled;
      continue;
    }
    const auto repair = repair_times_.find(hash);
    const Time transmitted_at = repair != repair_times_.end() ? repair->second : loss.frame.sent_at;
    loss.phase = loss.frame.sent_at > complete_since && transmitted_at > started_at
                     ? Phase::kLost
                     : Phase::kUnknown;
  }
}

void SizeLosses::raise_signal(const CrashLog::LargeFrame& frame, std::optional<uint16_t> mtu) {
  const uint32_t max_frame_size = mtu.value_or(protocol::kBasePathMtu) - frame.min_overhead;
  // A frame that fits without its tags would be told an MTU that it does not exceed.
  const bool is_suspected = !mtu || frame.frame_size <= max_frame_size;
  ++environment_.counters[is_suspected ? kTooBigSuspected : kTooBigLate];
  environment_.signals.push_back({.vni = frame.vni,
                                  .headers = {frame.headers.begin(), frame.headers.end()},
                                  .frame_size = frame.frame_size,
                                  .max_frame_size = max_frame_size,
                                  .is_suspected = is_suspected,
                                  .trailer = frame.trailer});
}

Time SizeLosses::settle_losses(PathId id, std::vector<Loss>& losses, Time now) {
  const protocol::PeerSession& session = environment_.session;
  Path& path = environment_.lanes.edit_path(id);
  protocol::PathMtu& mtu = path.get_mtu();
  const Time measured_at = mtu.is_confirmed() ? mtu.get_measured_at() : protocol::kDistantPast;
  const Time closed_at =
      is_measurable(id) ? protocol::kDistantPast : path.get_drained_until(session);
  // On a slow path, a measurement outlasts kMaxHoldTime.
  const Time progress_time = mtu.needs_round() ? path.get_marked_until() : protocol::kDistantPast;
  // An unmanaged host's kernel has no port for the new format.
  const bool is_abandoned = session.is_unleased() && protocol::get_format(id) != wire::kOldFormat &&
                            !session.can_mark(protocol::get_format(id));
  Time expiry = kNever;
  std::vector<const CrashLog::LargeFrame*> lost_frames;
  // By Evidence::end_count.
  absl::flat_hash_map<uint32_t, uint32_t> lost_counts;
  for (size_t index = losses.size(); index-- > 0;) {
    Loss& loss = losses[index];
    const Time sent_at = loss.frame.sent_at;
    if (sent_at > std::max(measured_at, closed_at) && loss.phase != Phase::kSettled) {
      const Time expires_at = std::max(sent_at, progress_time) + kMaxHoldTime;
      loss.phase = now >= expires_at || is_abandoned ? Phase::kSettled : loss.phase;
      expiry = loss.phase == Phase::kSettled ? expiry : std::min(expiry, expires_at);
    } else if (loss.phase == Phase::kLost || loss.phase == Phase::kUnknown) {
      uint32_t& lost_count = lost_counts[loss.evidence.end_count];
      if (loss.phase == Phase::kLost ||
          (sent_at < measured_at && loss.frame.outer_size > mtu.get_limit() &&
           (loss.evidence.missing_count == 0 || lost_count < loss.evidence.missing_count))) {
        lost_count += loss.frame_count;
        lost_frames.push_back(&loss.frame);
      }
      loss.phase = Phase::kSettled;
    }
  }
  std::ranges::reverse(lost_frames);
  for (const CrashLog::LargeFrame* frame : lost_frames) {
    raise_signal(*frame,
                 frame->sent_at < measured_at ? std::optional(mtu.get_limit()) : std::nullopt);
  }
  loss_count_ -= std::erase_if(losses, [](const Loss& loss) {
    CrashLog::clear_entry(loss.phase == Phase::kSettled ? loss.crash_entry : nullptr,
                          loss.frame.sent_at);
    return loss.phase == Phase::kSettled;
  });
  const Time check_at = mtu.get_measured_at() + kMinMeasurementInterval;
  if (expiry != kNever && now >= check_at) {
    mtu.start_check();
  }
  return expiry != kNever && now < check_at ? check_at : expiry;
}

Time SizeLosses::send_requests(bool has_receipts, protocol::RequestSink& sink, Time now) {
  Time deadline = kNever;
  for (auto item = paths_.begin(); item != paths_.end();) {
    auto& [id, entry] = *item;
    if (entry.query && (!has_receipts || now - entry.query->advanced_at > kMaxHoldTime)) {
      finish_query(entry, kNever, kNever);
    }
    if (!entry.query) {
      // The request can overtake the frames until a marker's reply or a fence has arrived.
      const Path& path = environment_.lanes.get_path(id);
      const Time passed_until =
          std::max(path.get_drained_until(environment_.session), path.get_mtu().get_measured_at());
      deadline = std::min(deadline, start_query(entry, id, passed_until, has_receipts, now));
    }
    deadline = std::min(deadline, settle_losses(id, entry.losses, now));
    if (entry.losses.empty()) {
      item = paths_.erase(item);
      continue;
    }
    if (entry.query) {
      deadline = std::min(deadline, send_query(*entry.query, sink, now));
    }
    ++item;
  }
  return deadline;
}

void SizeLosses::save(state::DeliveryTracker& saved) const {
  for (const auto& [path, entry] : paths_) {
    for (const Loss& loss : entry.losses) {
      if (loss.phase != Phase::kSettled) {
        save_frame(loss.frame, loss.phase == Phase::kLost, *saved.add_size_losses());
      }
    }
  }
}

void SizeLosses::save_packet(PathId path, const SentPacket& packet,
                             state::DeliveryTracker& saved) const {
  if (!environment_.store.is_forgotten(packet.encapsulation->source.vni, packet.sent_at)) {
    save_frame(packet.describe_frame(environment_.peer, path), /*is_certain=*/false,
               *saved.add_size_losses());
  }
}

void SizeLosses::restore(const state::SizeLoss& saved) {
  const state::HeaderRecord& record = saved.record();
  protocol::check_state(saved.path() < protocol::kPathCount &&
                            record.headers().size() == wire::kRecordedHeadersSize &&
                            record.min_overhead() < protocol::kMinPathMtu,
                        "size loss");
  Loss loss = {.frame = {.sent_at = protocol::read_time(record.sent_at()),
                         .peer = environment_.peer,
                         .vni = record.vni(),
                         .outer_size = static_cast<uint16_t>(std::max(
                             record.outer_size(), record.frame_size() + record.min_overhead())),
                         .frame_size = static_cast<uint16_t>(record.frame_size()),
                         .min_overhead = static_cast<uint16_t>(record.min_overhead()),
                         .path = static_cast<uint16_t>(saved.path()),
                         .trailer = record.trailer()},
               .phase = saved.is_certain() ? Phase::kLost : Phase::kAwaitingQuery};
  std::ranges::copy(record.headers(), loss.frame.headers.begin());
  add_loss(loss);
  // The predecessor may have been measuring a slow path, and only that keeps an old frame.
  environment_.lanes.edit_path(saved.path()).get_mtu().start_check();
}

}  // namespace overlay::datapath
