#include "datapath/held_frame_codec.h"

#include "protocol/state_fields.h"
#include "wire/directed_copy.h"

namespace overlay::datapath {

using protocol::check_state;

HeldFrameCodec::HeldFrameCodec(HoldPool& hold_pool, const wire::CodecTable& codecs,
                               const state::Engine& input)
    : hold_pool_(&hold_pool) {
  for (const state::Source& source : input.sources()) {
    check_state(
        source.tags_size() <= int{wire::kMaxTagCount} && source.vni() < wire::kManagementVni,
        "source");
    sources_.push_back(std::make_shared<Encapsulation>(
        VmKey{source.vni(), source.mac()},
        std::vector<uint32_t>(source.tags().begin(), source.tags().end()), source.may_omit_tags(),
        codecs, source.has_loss_repair()));
  }
}

void HeldFrameCodec::save(const HoldQueue& queue, SavedFrames& saved) {
  for (const HeldFrame* frame = queue.front(); frame != nullptr; frame = frame->next) {
    save_frame(frame->get_bytes(), *frame->encapsulation, frame->enqueued_at, *saved.Add());
  }
}

void HeldFrameCodec::save_frame(wire::Bytes bytes, const Encapsulation& encapsulation,
                                protocol::Time enqueued_at, state::HeldFrame& saved) {
  saved.set_enqueued_at(protocol::write_time(enqueued_at));
  saved.set_data(bytes.data(), bytes.size());
  const auto [entry, is_new] = source_indexes_.emplace(&encapsulation, source_indexes_.size());
  saved.set_source(entry->second);
  if (is_new) {
    state::Source& source = *output_->add_sources();
    source.set_vni(encapsulation.source.vni);
    source.set_mac(encapsulation.source.mac);
    source.mutable_tags()->Add(encapsulation.tags.begin(), encapsulation.tags.end());
    source.set_may_omit_tags(encapsulation.may_omit_tags);
    source.set_has_loss_repair(encapsulation.has_loss_repair);
  }
}

std::pair<ValidatedFrame, std::shared_ptr<const Encapsulation>> HeldFrameCodec::read_frame(
    const state::HeldFrame& saved) const {
  const wire::Bytes bytes(reinterpret_cast<const uint8_t*>(saved.data().data()),
                          saved.data().size());
  check_state(bytes.size() >= wire::kEthernetHeaderSize &&
                  wire::get_original_size(bytes) <= wire::kMaxFrameSize &&
                  saved.source() < sources_.size(),
              "held frame");
  return {ValidatedFrame::from_bytes(bytes), sources_[saved.source()]};
}

void HeldFrameCodec::restore(const SavedFrames& saved, HoldQueue& queue) {
  for (const state::HeldFrame& saved_frame : saved) {
    const auto [frame, encapsulation] = read_frame(saved_frame);
    hold_pool_->push(queue, hold_pool_->allocate(frame, encapsulation, encapsulation->source,
                                                 protocol::read_time(saved_frame.enqueued_at())));
  }
}

}  // namespace overlay::datapath
