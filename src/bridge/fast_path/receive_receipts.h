// Writes the receipts that tell a sender which of its large frames a falling MTU has dropped.
#pragma once

#include "bridge/fast_path/receive_packet.h"
#include "datapath/adopted/receipt_rings.h"

namespace overlay::bridge::bpf {

extern "C" {
[[gnu::section(
    ".maps")]] Map<BPF_MAP_TYPE_ARRAY, uint32_t, datapath::ReceiptRings, 1, BPF_F_MMAPABLE>
    receipt_map;
}

/// For an admitted packet from a lane's port. `count` is the path's, with this packet.
[[gnu::always_inline]] inline void record_receipt(const __sk_buff* skb, const TunnelPacket& packet,
                                                  uint32_t count, uint64_t now_ns) {
  using namespace datapath;
  ReceiptRings* rings = find_value(receipt_map, 0);
  if (rings == nullptr || skb->len < kEthernetHeaderSize + KernelReceipt::kMinOuterSize) {
    return;
  }
  const auto path = ReceivePath::from_port(packet.get_source_port(), packet.is_geneve);
  ReceiptRing& ring =
      get_element(*rings, select_receipt_ring(packet.get_source(), path.get_worker()));
  const uint64_t position = __sync_fetch_and_add(&ring.end_position, 1);
  KernelReceipt& receipt = get_element(ring.receipts, position);
  receipt.peer = packet.get_source();
  receipt.time_ns = now_ns;
  receipt.count = count;
  receipt.frame_size = skb->gso_size == 0 ? skb->len - packet.get_frame_offset() : 0;
  receipt.sender_worker = path.get_worker();
  receipt.path = path.get_id();
  load_bytes(skb, packet.get_frame_offset(), receipt.headers.data(), sizeof receipt.headers);
  order_accesses();
  *static_cast<volatile uint32_t*>(&receipt.tag) = position + 1;
}

}  // namespace overlay::bridge::bpf
