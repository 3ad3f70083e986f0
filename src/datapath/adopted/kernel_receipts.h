#pragma once

#include <memory>

#include "datapath/adopted/receipt_rings.h"
#include "datapath/transport/offload.h"

namespace overlay::datapath {

/// Reads the classifier's ReceiptRings while it writes them. Any thread may call it.
class KernelReceipts {
 public:
  /// Every packet that is admitted after `start_time` has its entry in `rings`.
  KernelReceipts(std::shared_ptr<ReceiptRings> rings, protocol::Time start_time)
      : rings_(std::move(rings)), start_time_(start_time) {}

  OffloadedReceipts read_receipts(wire::Ipv4Address peer, uint8_t sender_worker,
                                  protocol::PathId path) const;

 private:
  std::shared_ptr<ReceiptRings> rings_;
  protocol::Time start_time_;
};

}  // namespace overlay::datapath
