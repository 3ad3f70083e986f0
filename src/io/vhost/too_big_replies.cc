#include "io/vhost/too_big_replies.h"

#include "wire/inner_frame.h"

namespace overlay::io::vhost {
namespace {

/// As many as the largest ring of QEMU has entries.
constexpr size_t kMaxReplyCount = 1024;

}  // namespace

void TooBigReplies::add_reply(wire::Bytes frame, uint32_t max_frame_size) {
  const uint32_t link_header_size = wire::get_link_header_size(frame);
  if (wire::is_multicast(wire::load_mac(frame.data())) || max_frame_size <= link_header_size) {
    return;
  }
  std::array<uint8_t, wire::kMaxTooBigReplySize> buffer;
  const size_t size = wire::build_too_big_reply(frame, max_frame_size - link_header_size, buffer);
  const std::scoped_lock lock(mutex_);
  if (size != 0 && replies_.size() < kMaxReplyCount) {
    replies_.emplace_back(buffer.begin(), buffer.begin() + size);
    has_replies_ = true;
  }
}

size_t TooBigReplies::move_replies(std::span<wire::Bytes> frames) {
  const std::scoped_lock lock(mutex_);
  const auto end = replies_.begin() + std::min(std::ssize(frames), std::ssize(replies_));
  taken_replies_.assign(std::make_move_iterator(replies_.begin()), std::make_move_iterator(end));
  replies_.erase(replies_.begin(), end);
  has_replies_ = !replies_.empty();
  std::ranges::copy(taken_replies_, frames.begin());
  return taken_replies_.size();
}

}  // namespace overlay::io::vhost
