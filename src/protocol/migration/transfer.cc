#include "protocol/migration/transfer.h"

#include <utility>

namespace overlay::protocol {
namespace {

/// A fraction of any uplink's receive queue.
constexpr uint32_t kWindowChunkCount = 512;

bool has_frames(const wire::TransferBatch& batch) {
  return !batch.unsent_frames().empty() || !batch.received_frames().empty();
}

}  // namespace

uint32_t TransferWriter::get_chunk_count() const {
  return (state_.batch().size() + wire::kMaxChunkSize - 1) / wire::kMaxChunkSize;
}

void TransferWriter::on_pull(const wire::PullRequest& request) {
  // Another reader's id is random, so a slightly lower one is that of a delayed request.
  if (state_.request().reader_id() - request.reader_id() - 1 < UINT32_MAX && state_.has_request()) {
    return;
  }
  *state_.mutable_request() = request;
  owes_answer_ = true;
  if (request.batch_id() == state_.batch_id() && request.next_index() == get_chunk_count()) {
    state_.clear_batch();
  }
}

void TransferWriter::write_batch(wire::TransferBatch batch) {
  batch.mutable_status()->set_sync_id(state_.request().sync_id());
  const std::string status = batch.status().SerializeAsString();
  if (std::exchange(last_status_, status) != status || has_frames(batch) ||
      !batch.connection_words().empty()) {
    state_.set_batch_id(state_.batch_id() + 1);
    state_.set_batch(batch.SerializeAsString());
    state_.set_has_written(true);
    send_times_.clear();
  }
}

std::vector<wire::TransferChunk> TransferWriter::poll_chunks(Duration resend_interval, Time now) {
  const wire::PullRequest& request = state_.request();
  const bool is_current = request.batch_id() == state_.batch_id();
  const uint32_t first_index = is_current ? request.next_index() : 0;
  const std::string_view arrivals = is_current ? request.arrivals() : std::string_view();
  // The round trip may be one that a past fault has inflated, and a small batch is cheap to repeat.
  resend_interval =
      std::min<Duration>(resend_interval, std::chrono::milliseconds(40 + get_chunk_count()));
  std::vector<wire::TransferChunk> chunks;
  is_resending_ = false;
  for (uint32_t index = first_index, offset = 0;
       index < get_chunk_count() && offset < kWindowChunkCount; ++index, ++offset) {
    const auto [sent, is_new] = send_times_.try_emplace(index, now);
    const bool has_arrived = offset < arrivals.size() && arrivals[offset] != 0;
    if (is_new || (owes_answer_ && !has_arrived && now - sent->second >= resend_interval)) {
      sent->second = now;
      is_resending_ |= !is_new;
      wire::TransferChunk& chunk = chunks.emplace_back();
      chunk.set_batch_id(state_.batch_id());
      chunk.set_index(index);
      chunk.set_chunk_count(get_chunk_count());
      chunk.set_data(state_.batch().substr(index * wire::kMaxChunkSize, wire::kMaxChunkSize));
    }
  }
  if (std::exchange(owes_answer_, false) && chunks.empty()) {
    chunks.emplace_back();
  }
  for (wire::TransferChunk& chunk : chunks) {
    chunk.set_reader_id(request.reader_id());
    chunk.set_nonce(request.nonce());
  }
  return chunks;
}

TransferReader::TransferReader(uint64_t id) {
  state_.mutable_request()->set_reader_id(id);
  state_.mutable_request()->set_sync_id(id);
}

void TransferReader::restore(const state::TransferReader& state) {
  state_ = state;
  timer_ = MoveTimer(std::clamp(Duration(state.waited_ns()), Duration{}, kMoveTimeout));
}

state::TransferReader TransferReader::get_state() const {
  state::TransferReader state = state_;
  state.set_waited_ns(timer_.get_waited().count());
  return state;
}

uint64_t TransferReader::request_sync() {
  owes_request_ = true;
  state_.mutable_request()->set_sync_id(state_.request().sync_id() + 1);
  return state_.request().sync_id();
}

bool TransferReader::is_synced(uint64_t token) const {
  return state_.status().sync_id() - token <= state_.request().sync_id() - token;
}

std::optional<wire::PullRequest> TransferReader::poll_request(Time now) {
  const bool is_due = timer_.poll(now);
  if (!std::exchange(owes_request_, false) && !is_due) {
    return std::nullopt;
  }
  wire::PullRequest request = state_.request();
  request.set_nonce(now.time_since_epoch().count());
  for (const auto& [index, data] : chunks_) {
    if (const uint32_t offset = index - request.next_index(); offset < kWindowChunkCount) {
      request.mutable_arrivals()->resize(offset);
      request.mutable_arrivals()->push_back(1);
    }
  }
  return request;
}

void TransferReader::release_batch(std::vector<wire::TransferBatch>& batches) {
  if (state_.has_unconfirmed_batch()) {
    *state_.mutable_status() = state_.unconfirmed_batch().status();
    batches.push_back(std::move(*state_.mutable_unconfirmed_batch()));
    state_.clear_unconfirmed_batch();
  }
}

std::vector<wire::TransferBatch> TransferReader::on_chunk(const wire::TransferChunk& chunk,
                                                          Time now) {
  std::vector<wire::TransferBatch> batches;
  wire::PullRequest& request = *state_.mutable_request();
  if (chunk.reader_id() != request.reader_id()) {
    return batches;
  }
  timer_.restart(now, now - std::clamp(Time(Duration(chunk.nonce())), kDistantPast, now));
  release_batch(batches);
  if (chunk.data().empty()) {
    return batches;
  }
  if (chunk.batch_id() != request.batch_id()) {
    request.set_batch_id(chunk.batch_id());
    request.set_next_index(0);
    state_.clear_batch_prefix();
    chunks_.clear();
  }
  if (chunk.index() < request.next_index() ||
      !chunks_.emplace(chunk.index(), chunk.data()).second) {
    return batches;
  }
  owes_request_ = true;
  while (const auto next = chunks_.extract(request.next_index())) {
    *state_.mutable_batch_prefix() += next.mapped();
    request.set_next_index(request.next_index() + 1);
  }
  if (request.next_index() == chunk.chunk_count() &&
      state_.mutable_unconfirmed_batch()->ParseFromString(state_.batch_prefix())) {
    request.set_reader_id(request.reader_id() + 1);
    state_.clear_batch_prefix();
    // A status alone does no harm if it is applied twice.
    if (!has_frames(state_.unconfirmed_batch())) {
      release_batch(batches);
    }
  }
  return batches;
}

}  // namespace overlay::protocol
