#include "datapath/adopted/kernel_receipts.h"

#include <atomic>

#include "protocol/transport/path_mtu.h"

namespace overlay::datapath {

static_assert(KernelReceipt::kMinOuterSize == protocol::kMinPathMtu + 1);

OffloadedReceipts KernelReceipts::read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                                protocol::PathId path) const {
  ReceiptRing& ring = (*rings_)[select_receipt_ring(peer, sender_worker) % rings_->size()];
  const std::atomic_ref end_position(ring.end_position);
  OffloadedReceipts result = {.complete_since = start_time_};
  protocol::Time oldest_time = protocol::kNever;
  for (uint64_t position = end_position.load(); position-- > 0;) {
    KernelReceipt& shared = ring.receipts[position % ReceiptRing::kSize];
    const bool is_written =
        std::atomic_ref(shared.tag).load() == static_cast<uint32_t>(position + 1);
    const KernelReceipt entry = shared;
    std::atomic_thread_fence(std::memory_order_acquire);
    if (end_position.load() - position > ReceiptRing::kSize) {
      protocol::advance_time(result.complete_since, oldest_time);
      break;
    }
    // Otherwise its packet is being admitted just now.
    if (!is_written) {
      continue;
    }
    oldest_time = protocol::Time(protocol::Duration(entry.time_ns));
    if (entry.peer != peer || entry.sender_worker != sender_worker || entry.path != path) {
      continue;
    }
    if (entry.frame_size == 0) {
      protocol::advance_time(result.complete_since, oldest_time);
      break;
    }
    std::array<uint8_t, kRecordedHeadersSize> headers = {};
    std::ranges::copy(entry.headers, headers.begin());
    result.entries.push_back(
        {position, {wire::get_frame_sample(headers), entry.count, entry.frame_size, path}});
  }
  std::ranges::reverse(result.entries);
  return result;
}

}  // namespace overlay::datapath
