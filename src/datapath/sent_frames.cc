#include "datapath/sent_frames.h"

#include "wire/frame_digest.h"

namespace overlay::datapath {
namespace {

constexpr size_t kBlockSize = size_t{64} << 10;
/// 4 MiB hold 200 ms at 160 Mbit/s.
constexpr size_t kMaxBlockCount = 64;
/// A block of frames of 400 bytes has 144.
constexpr size_t kTypicalCopyCount = 192;
constexpr int kCopyIndexBits = 16;
/// A sparse pair may notice a dead path only with its next lease.
constexpr protocol::Duration kLifetime = protocol::kLeaseDuration;
/// An older copy is not sent again, but it can be the last frame that a slow path has delivered.
constexpr protocol::Duration kRetentionTime = 2 * kLifetime;

}  // namespace

void SentFrames::finish_load_window(uint64_t frame_count, protocol::Time now) {
  const bool is_window_late = now >= load_window_end_ + kLoadWindow;
  is_enabled_ = frame_count - window_frame_count_ <= kMaxWindowFrameCount || is_window_late;
  window_frame_count_ = frame_count;
  load_window_end_ = now + kLoadWindow;
  if (!is_enabled_) {
    // A path's copies must have no gap, or its last delivered frame could be in it.
    while (!blocks_.empty()) {
      recycle_oldest_block();
    }
  }
}

void SentFrames::prefault_memory(uint32_t worker_count) {
  free_blocks_.resize(kMaxBlockCount / worker_count);
  for (Block& block : free_blocks_) {
    block.bytes = std::make_unique<uint8_t[]>(kBlockSize);
    block.copies.resize(kTypicalCopyCount);
    block.copies.clear();
  }
}

void SentFrames::recycle_oldest_block() {
  Block& block = free_blocks_.emplace_back(std::move(blocks_.front()));
  blocks_.pop_front();
  ++first_block_number_;
  block.copies.clear();
  block.used_size = 0;
}

void SentFrames::start_block(protocol::Time now) {
  while (!blocks_.empty() && (blocks_.size() == kMaxBlockCount ||
                              now - blocks_.front().copies.back().sent_at > kRetentionTime)) {
    recycle_oldest_block();
  }
  if (free_blocks_.empty()) {
    blocks_.emplace_back().bytes = std::make_unique_for_overwrite<uint8_t[]>(kBlockSize);
  } else {
    blocks_.push_back(std::move(free_blocks_.back()));
    free_blocks_.pop_back();
  }
}

void SentFrames::add_frame(CopyId& newest,
                           const std::shared_ptr<const Encapsulation>& encapsulation,
                           const ValidatedFrame& frame, uint8_t lane, size_t outer_size,
                           protocol::Time now) {
  const size_t size = frame.bytes.size();
  if (blocks_.empty() ||
      blocks_.back().used_size + blocks_.back().copies.size() * sizeof(Copy) + size > kBlockSize) {
    start_block(now);
  }
  Block& block = blocks_.back();
  uint8_t* bytes = &block.bytes[block.used_size];
  block.used_size += size;
  frame.copy_to(bytes, size);
  const CopyId id =
      (first_block_number_ + blocks_.size() - 1) << kCopyIndexBits | block.copies.size();
  block.copies.push_back({encapsulation,
                          {bytes, size},
                          now,
                          std::exchange(newest, id),
                          static_cast<uint16_t>(outer_size),
                          lane});
}

const SentFrames::Copy* SentFrames::find_copy(CopyId id) const {
  const uint64_t block_number = id >> kCopyIndexBits;
  return block_number < first_block_number_
             ? nullptr
             : &blocks_[block_number - first_block_number_].copies[id % (1U << kCopyIndexBits)];
}

bool SentFrames::has_other_fingerprint(CopyId id, uint32_t fingerprint) const {
  const Copy* copy = find_copy(id);
  return copy != nullptr && wire::get_fingerprint(copy->bytes) != fingerprint;
}

std::vector<const SentFrames::Copy*> SentFrames::list_lost_frames(
    CopyId newest, uint32_t last_fingerprint, uint32_t discarded_fingerprint,
    protocol::Time last_delivery, protocol::Time drained_until, protocol::Time start_time,
    protocol::Time now) const {
  // The path is FIFO, so nothing behind its last delivered frame has arrived.
  std::vector<const Copy*> frames;
  size_t lost_count = 0;
  // A frame without a copy precedes all copies. That is relied on only while the path can hold one,
  // because a frame that the underlay has altered matches no copy either.
  bool are_all_lost =
      std::max(last_fingerprint, discarded_fingerprint) > wire::kNoFrameFingerprint &&
      drained_until < start_time && now - start_time < kRetentionTime;
  for (const Copy* copy = find_copy(newest);
       copy != nullptr && now - copy->sent_at < kRetentionTime; copy = find_copy(copy->previous)) {
    const uint32_t fingerprint = wire::get_fingerprint(copy->bytes);
    if (copy->sent_at <= last_delivery && fingerprint == last_fingerprint) {
      // Of equal frames this is the latest, so that none is delivered twice.
      are_all_lost = true;
      break;
    }
    if (copy->sent_at > drained_until && now - copy->sent_at < kLifetime) {
      frames.push_back(copy);
      lost_count = copy->sent_at > last_delivery ? frames.size() : lost_count;
    }
    if (fingerprint == discarded_fingerprint) {
      are_all_lost = true;
      break;
    }
  }
  frames.resize(are_all_lost ? frames.size() : lost_count);
  std::ranges::reverse(frames);
  return frames;
}

void SentFrames::forget_network(uint32_t vni, protocol::Time now) {
  if (deletion_times_.insert_or_assign(vni, now).second && deletion_times_.size() % 64 == 0) {
    absl::erase_if(deletion_times_,
                   [&](const auto& item) { return now - item.second > kLifetime; });
  }
}

bool SentFrames::is_forgotten(uint32_t vni, protocol::Time time) const {
  const auto entry = deletion_times_.find(vni);
  return entry != deletion_times_.end() && entry->second >= time;
}

}  // namespace overlay::datapath
