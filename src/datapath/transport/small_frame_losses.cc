#include "datapath/transport/small_frame_losses.h"

#include <bitset>

#include "wire/directed_copy.h"

namespace overlay::datapath {
namespace {

constexpr size_t kMaxLossCount = 16384;
/// Bounds the work of find_interval().
constexpr size_t kMaxIntervalStepCount = size_t{1} << 16;
/// Keeps its chance of a false match of the 32-bit sum below 1/256.
constexpr size_t kMaxIntervalCount = size_t{1} << 24;

using Frames = std::span<const SentFrame* const>;

/// The lost frames are those of `frames` with an `outer_size` of at least `min_size`.
struct SizeLoss {
  Frames frames;
  uint16_t min_size;
};

/// Finds a loss that lasts until the end of `frames`. `sizes` are the thresholds, ascending.
std::optional<SizeLoss> find_suffix(Frames frames, std::span<const uint16_t> sizes,
                                    uint32_t missing_sum) {
  std::vector<uint32_t> sums(sizes.size());
  for (size_t start = frames.size(); start-- > 0;) {
    const SentFrame& frame = *frames[start];
    for (size_t index = 0; index < sizes.size() && sizes[index] <= frame.outer_size; ++index) {
      if ((sums[index] += frame.identity.hash) == missing_sum) {
        return SizeLoss{frames.subspan(start), sizes[index]};
      }
    }
  }
  return std::nullopt;
}

/// Finds a loss that begins and ends anywhere in `frames`.
std::optional<SizeLoss> find_interval(Frames frames, std::span<const uint16_t> sizes,
                                      uint32_t missing_sum) {
  const size_t max_size_count = std::min(kMaxIntervalStepCount / frames.size(),
                                         2 * kMaxIntervalCount / frames.size() / frames.size());
  for (const uint16_t min_size : sizes.first(std::min(sizes.size(), max_size_count))) {
    absl::flat_hash_map<uint32_t, size_t> suffix_starts = {{0, frames.size()}};
    uint32_t suffix_sum = 0;
    for (size_t start = frames.size(); start-- > 0;) {
      suffix_sum += frames[start]->outer_size >= min_size ? frames[start]->identity.hash : 0;
      if (const auto end = suffix_starts.find(suffix_sum - missing_sum);
          end != suffix_starts.end()) {
        return SizeLoss{frames.subspan(start, end->second - start), min_size};
      }
      suffix_starts.emplace(suffix_sum, start);
    }
  }
  return std::nullopt;
}

}  // namespace

void SmallFrameLosses::on_gap(protocol::PathId path, const SentFrame& first, const SentFrame& last,
                              uint32_t missing_sum) {
  std::vector<const SentFrame*> frames;
  std::bitset<protocol::kBasePathMtu + 1> has_size;
  for (const SentFrame* frame = &first; frame != &last; frame = frame->next) {
    if (frame->outer_size > protocol::kMinPathMtu) {
      frames.push_back(frame);
    }
    if (is_in_size_range(*frame)) {
      has_size.set(frame->outer_size);
    }
  }
  if (has_size.none()) {
    return;
  }
  std::vector<uint16_t> sizes;
  for (uint16_t size = protocol::kMinPathMtu; size <= protocol::kBasePathMtu; ++size) {
    if (has_size[size]) {
      sizes.push_back(size);
    }
  }
  std::optional<SizeLoss> loss = find_suffix(frames, sizes, missing_sum);
  if (!loss) {
    loss = find_interval(frames, sizes, missing_sum);
  }
  const SizeLoss candidates = loss.value_or(SizeLoss{frames, 0});
  for (const SentFrame* frame : candidates.frames) {
    if (frame->outer_size >= candidates.min_size) {
      // With loss repair, the frame may only wait behind a gap that other frames have passed.
      add_loss(path, *frame, /*is_certain=*/loss && !frame->encapsulation->has_loss_repair);
    }
  }
}

void SmallFrameLosses::add_loss(protocol::PathId path, const SentFrame& frame, bool is_certain) {
  if (!is_in_size_range(frame)) {
    return;
  }
  if (losses_.size() == kMaxLossCount) {
    context_.counters[kHeaderLogOverflow] += is_certain ? 1 : 0;
    return;
  }
  const Encapsulation& encapsulation = *frame.encapsulation;
  const PrebuiltHeader& smallest =
      (encapsulation.may_omit_tags ? encapsulation.untagged
                                   : encapsulation.tagged)[protocol::get_format(path)];
  const wire::Bytes headers = frame.get_bytes().first(HeaderRecord::kHeadersSize);
  losses_.push_back({.signal = {.vni = encapsulation.source.vni,
                                .headers = {headers.begin(), headers.end()},
                                .frame_size = frame.size,
                                .trailer = wire::load_mac(
                                    frame.get_bytes().last(wire::kDirectedTrailerSize).data())},
                     .sent_at = frame.sent_at,
                     .min_overhead = static_cast<uint16_t>(wire::kOuterHeaderSize + smallest.size),
                     .path = path,
                     .is_certain = is_certain});
  paths_ |= protocol::to_path_set(path);
}

void SmallFrameLosses::settle_losses(protocol::LaneTable& lanes) {
  paths_ = 0;
  std::erase_if(losses_, [&](Loss& loss) {
    protocol::Path& path = lanes.edit_path(loss.path);
    protocol::PathMtu& mtu = path.get_mtu();
    if (context_.sent_frames.is_forgotten(loss.signal.vni, loss.sent_at)) {
      return true;
    }
    if (!mtu.is_confirmed() || mtu.get_measured_at() < loss.sent_at) {
      // On a slow path, a measurement outlasts kMaxHoldTime.
      const protocol::Time progress_time =
          mtu.needs_round() ? std::max(loss.sent_at, path.get_marked_until()) : loss.sent_at;
      if (context_.now - progress_time > kMaxHoldTime) {
        return true;
      }
      mtu.start_check();
      paths_ |= protocol::to_path_set(loss.path);
      return false;
    }
    loss.signal.max_frame_size = mtu.get_limit() - loss.min_overhead;
    loss.signal.is_suspected = loss.signal.frame_size <= loss.signal.max_frame_size;
    if (loss.signal.is_suspected && !loss.is_certain) {
      return true;
    }
    ++context_.counters[loss.signal.is_suspected ? kTooBigSuspected : kTooBigLate];
    context_.too_big_signals.push_back(std::move(loss.signal));
    return true;
  });
}

void SmallFrameLosses::save(state::ResendLog& saved) const {
  for (const Loss& loss : losses_) {
    state::SmallFrameLoss& saved_loss = *saved.add_small_losses();
    saved_loss.set_path(loss.path);
    saved_loss.set_is_certain(loss.is_certain);
    state::HeaderRecord& record = *saved_loss.mutable_record();
    record.set_vni(loss.signal.vni);
    record.set_sent_at(protocol::write_time(loss.sent_at));
    record.set_frame_size(loss.signal.frame_size);
    record.set_min_overhead(loss.min_overhead);
    record.set_headers(loss.signal.headers.data(), loss.signal.headers.size());
    record.set_trailer(loss.signal.trailer);
  }
}

void SmallFrameLosses::restore(const state::ResendLog& saved) {
  for (const state::SmallFrameLoss& loss : saved.small_losses()) {
    const state::HeaderRecord& record = loss.record();
    protocol::check_state(
        loss.path() < protocol::kPathCount && record.headers().size() == HeaderRecord::kHeadersSize,
        "small frame loss");
    losses_.push_back({.signal = {.vni = record.vni(),
                                  .headers = {record.headers().begin(), record.headers().end()},
                                  .frame_size = record.frame_size(),
                                  .trailer = record.trailer()},
                       .sent_at = protocol::read_time(record.sent_at()),
                       .min_overhead = static_cast<uint16_t>(record.min_overhead()),
                       .path = static_cast<protocol::PathId>(loss.path()),
                       .is_certain = loss.is_certain()});
    paths_ |= protocol::to_path_set(loss.path());
  }
}

}  // namespace overlay::datapath
