#include "protocol/transport/receipt_log.h"

#include <cstring>

#include "wire/sequence_number.h"

namespace overlay::protocol {
namespace {

/// Outlasts the time for which a sender keeps a frame's headers.
constexpr Duration kGenerationDuration = std::chrono::seconds(7);

}  // namespace

void ReceiptLog::rotate_generations(Time now) {
  mark_incomplete(previous_.empty() ? kDistantPast : rotated_at_);
  first_index_ += previous_.size();
  previous_.swap(current_);
  current_.clear();
  rotated_at_ = now;
}

void ReceiptLog::expire_receipts(Time now) {
  if (now - kGenerationDuration > rotated_at_) {
    rotate_generations(now);
    current_.shrink_to_fit();
  }
}

paths::ReceiptPage ReceiptLog::read_page(const paths::ReceiptQuery& query, Time now) const {
  paths::ReceiptPage page;
  page.set_path(query.path());
  page.set_first_index(query.first_index());
  if (complete_since_ != kDistantPast) {
    page.set_complete_ns(std::max(now - complete_since_, Duration{}).count());
  }
  const auto is_after = [](uint32_t count, uint32_t limit) {
    return wire::get_sequence_distance(limit, count) > 0;
  };
  for (uint64_t index = std::max(query.first_index(), first_index_) - first_index_;
       index < previous_.size() + current_.size(); ++index) {
    const Receipt& receipt =
        index < previous_.size() ? previous_[index] : current_[index - previous_.size()];
    if (receipt.path != query.path() ||
        (query.has_start_count() && !is_after(receipt.count, query.start_count())) ||
        (query.has_end_count() && is_after(receipt.count, query.end_count()))) {
      continue;
    }
    if (page.receipts_size() == kPageSize) {
      page.set_next_index(first_index_ + index);
      break;
    }
    page.add_receipts(uint64_t{wire::hash_sample(receipt.sample, receipt.frame_size)} << 32 |
                      receipt.count);
  }
  return page;
}

void ReceiptLog::save(state::Inbound& saved) const {
  state::ReceiptLog& log = *saved.mutable_receipt_log();
  for (const std::vector<Receipt>* generation : {&previous_, &current_}) {
    const auto bytes = std::as_bytes(std::span(*generation));
    log.add_generations(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  }
  log.set_first_index(first_index_);
  log.set_complete_since(write_time(complete_since_));
  log.set_rotated_at(write_time(rotated_at_));
}

void ReceiptLog::restore(const state::Inbound& saved, Time now) {
  if (!saved.has_receipt_log()) {
    mark_incomplete(now);
    return;
  }
  const state::ReceiptLog& log = saved.receipt_log();
  check_state(log.generations_size() == 2, "receipt log");
  const auto read_generation = [](const std::string& bytes) {
    check_state(
        bytes.size() % sizeof(Receipt) == 0 && bytes.size() <= kGenerationSize * sizeof(Receipt),
        "receipt generation");
    std::vector<Receipt> generation(bytes.size() / sizeof(Receipt));
    std::ranges::copy(bytes, reinterpret_cast<char*>(generation.data()));
    return generation;
  };
  previous_ = read_generation(log.generations(0));
  current_ = read_generation(log.generations(1));
  first_index_ = log.first_index();
  complete_since_ = read_time(log.complete_since());
  rotated_at_ = read_time(log.rotated_at());
}

}  // namespace overlay::protocol
