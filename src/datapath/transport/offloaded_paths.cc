#include "datapath/transport/offloaded_paths.h"

#include "protocol/transport/path_messages.h"
#include "wire/sequence_number.h"

namespace overlay::datapath {

using protocol::PathId;
using protocol::PathSet;

OffloadedPaths::OffloadedPaths(ReceiveOffload* offload, protocol::InboundPeer& peer,
                               uint8_t worker_index, protocol::Time now)
    : offload_(offload), peer_(peer), worker_index_(worker_index), now_(now) {
  if (offload == nullptr) {
    return;
  }
  worker_ = &peer.get_worker(worker_index, now);
  if (worker_->offload != nullptr) {
    return;
  }
  // The counts so far may include frames that an earlier process has already reported.
  worker_->offload = std::make_unique<protocol::InboundOffload>();
  bool has_earlier_record = false;
  protocol::visit_paths(protocol::kAllPaths, [&](PathId path) {
    has_earlier_record |=
        offload->read_deliveries(peer.get_address(), worker_index, path).frame_count != 0;
  });
  worker_->paths.start_offload(has_earlier_record);
  protocol::visit_paths(protocol::kAllPaths, [&](PathId path) {
    const OffloadedDeliveries deliveries =
        offload->read_deliveries(peer.get_address(), worker_index, path);
    const bool is_new = worker_->paths.is_after_last_frame(path, deliveries.last_delivered_at, now);
    worker_->offload->frame_counts[path] = deliveries.frame_count - (is_new ? 1 : 0);
    worker_->receipts.mark_incomplete(std::min(deliveries.last_delivered_at, now));
    if (is_new) {
      // The frames since the previous process's last report are not known either.
      worker_->paths.invalidate_count(path);
    }
  });
}

void OffloadedPaths::collect_deliveries() {
  if (worker_ == nullptr) {
    return;
  }
  protocol::visit_paths(protocol::kAllPaths, [&](PathId path) {
    OffloadedDeliveries deliveries =
        offload_->read_deliveries(peer_.get_address(), worker_index_, path);
    if (deliveries.last_delivered_at == protocol::kDistantPast) {
      // A hand-back removes the records, and those of the next take-over count from zero.
      worker_->offload->frame_counts[path] = deliveries.frame_count;
    }
    const uint32_t new_count =
        deliveries.frame_count -
        std::exchange(worker_->offload->frame_counts[path], deliveries.frame_count);
    // A read during a delivery can have the count without the headers.
    const bool is_incomplete = protocol::has_path(worker_->offload->incomplete_paths, path);
    if (new_count == 0 && !is_incomplete && deliveries.is_last_on_path != true) {
      return;
    }
    const bool has_headers = deliveries.last_frame_size >= wire::kEthernetHeaderSize;
    worker_->offload->incomplete_paths &= ~protocol::to_path_set(path);
    worker_->offload->incomplete_paths |= has_headers ? 0 : protocol::to_path_set(path);
    const protocol::Time delivered_at =
        has_headers ? std::min(deliveries.last_delivered_at, now_) : now_;
    if (new_count != 0 || has_headers) {
      const bool is_aggregate =
          deliveries.last_segment_count > 1 &&
          !wire::select_last_datagram(deliveries.last_headers, deliveries.last_frame_size,
                                      deliveries.last_segment_count);
      protocol::advance_time(worker_->offload->delivered_at, delivered_at);
      worker_->paths.on_offloaded_frames(
          path, new_count,
          {.frame_size = has_headers ? deliveries.last_frame_size : 0,
           .is_aggregate = is_aggregate ? 1U : 0U,
           .headers = deliveries.last_headers},
          new_count != 0 ? std::optional(delivered_at) : std::nullopt, now_,
          deliveries.is_last_on_path);
      worker_->update_snapshot(path);
    }
  });
}

void OffloadedPaths::add_receipts(const wire::ControlMessage& request,
                                  wire::ControlMessage& reply) {
  // The classifier's entries follow all indexes of the worker's log.
  constexpr uint64_t kFirstIndex = uint64_t{1} << 62;
  const auto query = protocol::parse_payload<paths::ReceiptQuery>(request);
  auto page = protocol::parse_payload<paths::ReceiptPage>(reply);
  if (worker_ == nullptr || worker_->paths.needs_hashes() || page.next_index() != 0 ||
      query.path() >= protocol::kPathCount) {
    return;
  }
  const auto path = static_cast<PathId>(query.path());
  const OffloadedReceipts receipts =
      offload_->read_receipts(peer_.get_address(), worker_index_, path);
  // This includes the worker's later frames, so a count can be too high, but not too low.
  const uint32_t count_offset =
      worker_->paths.get_last_frame(path).count - worker_->offload->frame_counts[path];
  for (const auto& [position, receipt] : receipts.entries) {
    const uint32_t count = receipt.count + count_offset;
    if (kFirstIndex + position < query.first_index() ||
        (query.has_start_count() && wire::get_sequence_distance(query.start_count(), count) <= 0)) {
      continue;
    }
    if (page.receipts_size() == protocol::ReceiptLog::kPageSize) {
      page.set_next_index(kFirstIndex + position);
      break;
    }
    page.add_receipts(uint64_t{wire::hash_sample(receipt.sample, receipt.frame_size)} << 32 |
                      count);
  }
  if (const protocol::Time time = std::min(receipts.complete_since, worker_->offload->delivered_at);
      time != protocol::kDistantPast) {
    const uint64_t complete_ns = std::max(now_ - time, protocol::Duration{}).count();
    page.set_complete_ns(page.has_complete_ns() ? std::min(page.complete_ns(), complete_ns)
                                                : complete_ns);
  }
  protocol::set_payload(reply, page);
}

void OffloadedPaths::update_grants(const protocol::Responder& responder) {
  if (worker_ == nullptr) {
    return;
  }
  PathSet paths = 0;
  for (const wire::Format format : wire::kFormats) {
    paths |= responder.accepts(peer_, format) ? protocol::get_format_paths(format) : 0;
  }
  paths &= ~worker_->paths.get_fenced_paths() & ~worker_->offload->withheld_paths;
  // Only a request tells whether the sender needs hashes.
  const bool is_counted = !worker_->paths.needs_hashes() &&
                          std::ranges::max(worker_->last_request_time) != protocol::kDistantPast;
  worker_->offload->granted_paths = is_counted ? paths : 0;
  offload_->grant_paths(peer_.get_address(), worker_index_, worker_->offload->granted_paths);
}

bool OffloadedPaths::withhold_paths(PathSet paths) {
  if (worker_ == nullptr) {
    return true;
  }
  worker_->offload->withheld_paths |= paths;
  worker_->offload->granted_paths &= ~paths;
  offload_->grant_paths(peer_.get_address(), worker_index_, worker_->offload->granted_paths);
  return offload_->is_revocation_complete(peer_.get_address(), worker_index_);
}

void OffloadedPaths::release_paths(const protocol::Responder& responder) {
  if (worker_ != nullptr) {
    worker_->offload->withheld_paths = 0;
    update_grants(responder);
  }
}

}  // namespace overlay::datapath
