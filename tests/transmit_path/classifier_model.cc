#include "tests/transmit_path/classifier_model.h"

namespace overlay::testing {

using namespace datapath;

void ClassifierModel::start_frame(Buffer frame) {
  frame_ = std::move(frame);
  start_time_ns_ = get_time_ns();
  key_ = make_route_key(guest_.vni, wire::load_mac(&frame_[6]), wire::load_mac(frame_.data()));
  route_ = find_route(get_bucket(tables_, key_), key_);
  const wire::FlowInfo flow = wire::classify_flow(frame_);
  if (route_ == nullptr || flow.part != wire::FlowInfo::Part::kWhole ||
      !select_lane(tables_, *route_, key_,
                   {flow.hash, flow.dscp, static_cast<uint32_t>(frame_.size())}, start_time_ns_,
                   choice_)) {
    start_punt();
  } else if (is_blocked(choice_.route_state)) {
    delayed_count += start_time_ns_ < choice_.source->wait_until_ns ? 1 : 0;
    if (admit_follower(*choice_.source, 1, /*is_tcp=*/false, start_time_ns_)) {
      start_punt();
    } else {
      ++dropped_count;
    }
  } else if (!is_within_limit(*choice_.source, frame_.size(), start_time_ns_)) {
    choice_.source->limit_drop_totals += make_totals(1, frame_.size());
    ++dropped_count;
  } else {
    const LaneTerms terms = choice_.get_terms();
    packet_ = {.body = frame_,
               .destination = choice_.peer,
               .lane = static_cast<uint8_t>(terms.port_index),
               .format = wire::kFormats[terms.format],
               .traffic_class = static_cast<uint8_t>(
                   tables_.settings.traffic_classes[terms.port_index] | flow.ecn),
               .header_size = static_cast<uint8_t>(choice_.header_size),
               .header = {}};
    std::memcpy(packet_.header.data(), choice_.source->headers[terms.format], choice_.header_size);
    phase_ = Phase::kSelected;
  }
}

void ClassifierModel::start_punt() {
  begin_punt(get_bucket(tables_, key_), key_);
  phase_ = Phase::kPunting;
}

void ClassifierModel::run_step() {
  switch (std::exchange(phase_, Phase::kIdle)) {
    case Phase::kIdle:
      break;
    case Phase::kSelected:
      if (admit_packet(choice_, 1)) {
        phase_ = Phase::kAdmitted;
      } else {
        start_punt();
      }
      break;
    case Phase::kAdmitted:
      emit_packet();
      break;
    case Phase::kPunting:
      guest_.queued_frames.push_back(frame_);
      ++punted_count;
      phase_ = Phase::kQueued;
      break;
    case Phase::kQueued:
      finish_punt(get_bucket(tables_, key_));
      break;
  }
}

void ClassifierModel::finish_frame() {
  while (phase_ != Phase::kIdle) {
    run_step();
  }
}

void ClassifierModel::emit_packet() {
  count_packet(*route_, choice_, 1, frame_.size(), start_time_ns_);
  if (!choice_.get_terms().is_unleased) {
    const size_t byte_count = select_record_size(
        tables_.ring, *choice_.lane, frame_.size(),
        wire::find_transport_header(frame_).protocol == wire::kProtocolTcp, start_time_ns_);
    uint64_t position = 0;
    PacketRecord& record = reserve_record(tables_.ring, byte_count, position);
    record = {.sent_at_ns = start_time_ns_,
              .peer = choice_.peer,
              .number = static_cast<uint32_t>(choice_.word >> kLaneCountShift),
              .vni = guest_.vni,
              .frame_size = static_cast<uint32_t>(frame_.size()),
              .byte_count = static_cast<uint32_t>(byte_count),
              .source_port_base = wire::kFirstLanePort,
              .segment_count = 1,
              .outer_size = static_cast<uint16_t>(choice_.outer_size),
              .lane = static_cast<uint8_t>(choice_.lane_index)};
    std::memcpy(&record + 1, frame_.data(), byte_count);
    commit_record(tables_.ring, record, position);
  }
  fleet_.get_host(guest_.host).send({&packet_, 1});
  ++sent_count;
}

}  // namespace overlay::testing
