#include "io/vhost/too_big_replies.h"

#include <utility>

#include "wire/frame_digest.h"
#include "wire/inner_frame.h"

namespace overlay::io::vhost {
namespace {

/// As many as the largest ring of QEMU has entries.
constexpr size_t kMaxReplyCount = 1024;

}  // namespace

void TooBigReplies::add_reply(wire::Bytes frame, uint32_t max_frame_size) {
  const uint32_t link_header_size = wire::get_link_header_size(frame);
  const uint32_t ip_mtu = max_frame_size - std::min(link_header_size, max_frame_size);
  std::array<uint8_t, wire::kMaxTooBigReplySize> buffer;
  const size_t size = wire::is_multicast(wire::load_mac(frame.data())) || ip_mtu == 0
                          ? 0
                          : wire::build_too_big_reply(frame, ip_mtu, buffer);
  const std::scoped_lock lock(mutex_);
  if (size != 0 && replies_.size() < kMaxReplyCount) {
    replies_.emplace_back(buffer.begin(), buffer.begin() + size);
    has_replies_ = true;
  } else {
    const wire::Bytes headers = frame.first(std::min(frame.size(), wire::kDigestedSize));
    reports_.push_back(
        {{headers.begin(), headers.end()}, static_cast<uint32_t>(frame.size()), ip_mtu});
  }
}

std::vector<datapath::OversizeFrameReport> TooBigReplies::take_reports() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(reports_, {});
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
