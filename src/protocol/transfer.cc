#include "protocol/transfer.h"

#include <algorithm>

#include "protocol/state_fields.h"

namespace overlay::protocol {
namespace {

/// A fraction of any uplink's receive queue. A longer segment exceeds it.
constexpr int kWindowChunkCount = 512;
constexpr size_t kSegmentSize = 8 * wire::kMaxChunkSize;

/// Concatenated results are a segment too.
std::string encode_segment(wire::TransferRecord record) {
  wire::TransferSegment segment;
  *segment.add_records() = std::move(record);
  return segment.SerializeAsString();
}

}  // namespace

TransferLog::TransferLog(state::TransferLog state) : state_(std::move(state)) {
  for (const std::string& segment : state_.segments()) {
    unsent_size_ += segment.size();
  }
  for (const state::TransferLog::SentChunk& sent : state_.window()) {
    read_time(sent.sent_at());
    check_state(sent.chunk().data().size() <= wire::kMaxChunkSize, "chunk");
  }
}

std::optional<uint64_t> TransferLog::get_session() const {
  return state_.sessions().empty() ? std::nullopt : std::optional(*state_.sessions().rbegin());
}

bool TransferLog::on_pull(const wire::PullRequest& request) {
  const bool is_new = std::ranges::count(state_.sessions(), request.session()) == 0;
  unanswered_session_ = request.session();
  // The answer makes the reader begin another session.
  if ((!is_new && request.session() != get_session()) ||
      (request.log_id() != 0 && request.log_id() != state_.id())) {
    return false;
  }
  if (is_new) {
    state_.add_sessions(request.session());
    state_.clear_window();
    state_.set_next_index(0);
  }
  const bool is_new_reader = is_new || request.reader_id() != state_.reader_id();
  state_.set_reader_id(request.reader_id());
  int acknowledged_count = 0;
  for (state::TransferLog::SentChunk& sent : *state_.mutable_window()) {
    const uint64_t offset = sent.chunk().index() - request.next_index();
    if (sent.chunk().index() < request.next_index()) {
      ++acknowledged_count;
    } else {
      sent.set_has_arrived(offset < request.arrivals().size() && request.arrivals()[offset] != 0);
    }
  }
  state_.mutable_window()->DeleteSubrange(0, acknowledged_count);
  return is_new_reader;
}

void TransferLog::append_record(wire::TransferRecord record) {
  auto& segments = *state_.mutable_segments();
  if (segments.empty() || segments.rbegin()->size() >= kSegmentSize) {
    segments.Add();
  }
  const std::string encoding = encode_segment(std::move(record));
  unsent_size_ += encoding.size();
  *segments.rbegin() += encoding;
}

void TransferLog::prepend_record(wire::TransferRecord record) {
  auto& segments = *state_.mutable_segments();
  segments.Add(encode_segment(std::move(record)));
  unsent_size_ += segments.rbegin()->size();
  std::rotate(segments.pointer_begin(), segments.pointer_end() - 1, segments.pointer_end());
}

void TransferLog::fill_window() {
  int segment_count = 0;
  for (; segment_count < state_.segments_size() && state_.window_size() < kWindowChunkCount;
       ++segment_count) {
    const std::string& segment = state_.segments(segment_count);
    unsent_size_ -= segment.size();
    for (size_t offset = 0; offset < segment.size(); offset += wire::kMaxChunkSize) {
      wire::TransferChunk& chunk = *state_.add_window()->mutable_chunk();
      chunk.set_session(*state_.sessions().rbegin());
      chunk.set_log_id(state_.id());
      chunk.set_index(state_.next_index());
      chunk.set_data(segment.substr(offset, wire::kMaxChunkSize));
      chunk.set_ends_segment(offset + wire::kMaxChunkSize >= segment.size());
      state_.set_next_index(state_.next_index() + 1);
    }
  }
  state_.mutable_segments()->DeleteSubrange(0, segment_count);
}

std::vector<wire::TransferChunk> TransferLog::poll_chunks(Duration resend_interval, Time now) {
  const std::optional<uint64_t> pulled_session = std::exchange(unanswered_session_, std::nullopt);
  if (get_session()) {
    fill_window();
  }
  std::vector<wire::TransferChunk> chunks;
  for (state::TransferLog::SentChunk& sent : *state_.mutable_window()) {
    if (!sent.has_sent_at() || (pulled_session == get_session() && !sent.has_arrived() &&
                                now - read_time(sent.sent_at()) >= resend_interval)) {
      sent.set_sent_at(write_time(now));
      chunks.push_back(sent.chunk());
    }
  }
  if (pulled_session && (chunks.empty() || pulled_session != get_session())) {
    wire::TransferChunk& answer = chunks.emplace_back();
    answer.set_session(*pulled_session);
    answer.set_log_id(pulled_session == get_session() ? state_.id() : 0);
  }
  return chunks;
}

TransferReader::TransferReader(uint64_t id, const std::optional<state::TransferPosition>& position,
                               MoveTimer timer)
    : timer_(timer) {
  state_.set_id(id);
  if (position) {
    *state_.mutable_position() = *position;
  } else {
    state_.mutable_position()->set_session(id);
  }
}

std::optional<wire::PullRequest> TransferReader::poll_request(Time now) {
  const bool is_due = timer_.poll(now);
  if (!std::exchange(owes_request_, false) && !is_due) {
    return std::nullopt;
  }
  const state::TransferPosition& position = state_.position();
  wire::PullRequest request;
  request.set_reader_id(state_.id());
  request.set_session(position.session());
  request.set_log_id(position.log_id());
  request.set_next_index(position.next_index());
  std::string& arrivals = *request.mutable_arrivals();
  for (const auto& [index, chunk] : state_.chunks()) {
    if (const uint64_t offset = index - position.next_index(); offset < kWindowChunkCount) {
      arrivals.resize(std::max<size_t>(arrivals.size(), offset + 1));
      arrivals[offset] = 1;
    }
  }
  return request;
}

std::vector<wire::TransferRecord> TransferReader::on_chunk(const wire::TransferChunk& chunk) {
  std::vector<wire::TransferRecord> records;
  state::TransferPosition& position = *state_.mutable_position();
  if (chunk.session() != position.session()) {
    return records;
  }
  timer_.on_answer();
  if (chunk.log_id() == 0 || (position.log_id() != 0 && chunk.log_id() != position.log_id())) {
    // The old host has restarted, or has seen a delayed pull. A new session excludes its old
    // chunks.
    *this = TransferReader(state_.id() + 1, std::nullopt, MoveTimer());
    return records;
  }
  position.set_log_id(chunk.log_id());
  if (chunk.data().empty() || chunk.index() < position.next_index()) {
    return records;
  }
  owes_request_ = true;
  auto& chunks = *state_.mutable_chunks();
  chunks[chunk.index()] = chunk;
  for (uint64_t last = position.next_index(); chunks.contains(last); ++last) {
    if (!chunks[last].ends_segment()) {
      continue;
    }
    std::string encoding;
    for (; position.next_index() <= last; position.set_next_index(position.next_index() + 1)) {
      encoding += chunks[position.next_index()].data();
      chunks.erase(position.next_index());
    }
    if (wire::TransferSegment segment; segment.ParseFromString(encoding)) {
      std::ranges::move(*segment.mutable_records(), std::back_inserter(records));
    }
  }
  for (const wire::TransferRecord& record : records) {
    if (record.has_drains()) {
      apply_drains(record.drains());
    }
  }
  return records;
}

void TransferReader::apply_drains(const wire::TransferRecord::Drains& drains) {
  if (drains.reader_id() != state_.id()) {
    return;
  }
  state_.set_has_drains(true);
  for (const wire::TransferRecord::Drains::Route& route : drains.routes()) {
    (*state_.mutable_drained_lanes())[route.destination_mac()] |= route.lanes();
  }
}

wire::LaneSet TransferReader::get_drained_lanes(wire::MacAddress destination) const {
  const auto entry = state_.drained_lanes().find(destination);
  if (entry != state_.drained_lanes().end()) {
    return entry->second;
  }
  return state_.has_drains() ? wire::kAllLanes : 0;
}

}  // namespace overlay::protocol
