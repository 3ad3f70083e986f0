#include "datapath/small_frame_losses.h"

#include <set>

namespace overlay::datapath {
namespace {

constexpr size_t kMaxLossCount = 16384;
/// Bounds the work for one gap.
constexpr size_t kMaxThresholdCount = 64;

}  // namespace

void SmallFrameLosses::on_gap(protocol::PathId path, const SentFrame& first, const SentFrame& last,
                              uint32_t missing_sum) {
  std::vector<const SentFrame*> frames;
  std::set<uint16_t> sizes;
  for (const SentFrame* frame = &first; frame != &last; frame = frame->next) {
    frames.push_back(frame);
    // The last frame has arrived, so the MTU is at least its size.
    if (frame->outer_size > last.outer_size && is_in_size_range(*frame) &&
        sizes.size() < kMaxThresholdCount) {
      sizes.insert(frame->outer_size);
    }
  }
  for (const uint16_t min_size : sizes) {
    uint32_t sum = 0;
    auto oldest = frames.end();
    while (oldest != frames.begin() && sum != missing_sum) {
      --oldest;
      sum += (*oldest)->outer_size >= min_size ? (*oldest)->identity.hash : 0;
    }
    if (sum == missing_sum) {
      for (const SentFrame* frame : std::span(oldest, frames.end())) {
        if (frame->outer_size >= min_size) {
          add_loss(path, *frame);
        }
      }
      return;
    }
  }
}

void SmallFrameLosses::add_loss(protocol::PathId path, const SentFrame& frame) {
  if (!is_in_size_range(frame)) {
    return;
  }
  if (losses_.size() == kMaxLossCount) {
    ++context_.counters[kHeaderLogOverflow];
    return;
  }
  const Encapsulation& encapsulation = *frame.encapsulation;
  const PrebuiltHeader& smallest =
      (encapsulation.may_omit_tags ? encapsulation.untagged
                                   : encapsulation.tagged)[protocol::get_format(path)];
  const wire::Bytes headers = frame.get_bytes().first(HeaderRecord::kHeadersSize);
  losses_.push_back({.signal = {.vni = encapsulation.source.vni,
                                .headers = {headers.begin(), headers.end()},
                                .frame_size = frame.size},
                     .sent_at = frame.sent_at,
                     .outer_size = frame.outer_size,
                     .min_overhead = static_cast<uint16_t>(wire::kOuterHeaderSize + smallest.size),
                     .path = path});
}

void SmallFrameLosses::settle_losses(protocol::LaneTable& lanes) {
  std::erase_if(losses_, [&](Loss& loss) {
    protocol::PathMtu& mtu = lanes.edit_path(loss.path).get_mtu();
    if (context_.now - loss.sent_at > kMaxHoldTime ||
        context_.sent_frames.is_forgotten(loss.signal.vni, loss.sent_at)) {
      return true;
    }
    if (!mtu.is_confirmed() || mtu.get_measured_at() < loss.sent_at) {
      mtu.start_check();
      return false;
    }
    if (loss.outer_size > mtu.get_limit()) {
      loss.signal.max_frame_size = mtu.get_limit() - loss.min_overhead;
      loss.signal.is_suspected = loss.signal.frame_size <= loss.signal.max_frame_size;
      ++context_.counters[loss.signal.is_suspected ? kTooBigSuspected : kTooBigLate];
      context_.too_big_signals.push_back(std::move(loss.signal));
    }
    return true;
  });
}

protocol::PathSet SmallFrameLosses::get_paths() const {
  protocol::PathSet paths = 0;
  for (const Loss& loss : losses_) {
    paths |= protocol::to_path_set(loss.path);
  }
  return paths;
}

}  // namespace overlay::datapath
