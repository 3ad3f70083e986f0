#include "store/change_log.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include <algorithm>
#include <limits>

namespace overlay::store {
namespace {

/// Audit events are kept for at least this many transactions.
constexpr uint64_t kAuditRetentionCount = 1'000'000;
/// A replica that is at most this far behind a checkpoint continues without a reset.
constexpr uint64_t kLogRetentionCount = 100;
/// Fewer entries are kept if they are large: the last one is that which exceeds this size.
constexpr size_t kLogRetentionSize = 2 * kMaxValueSize;

/// Together, this many inline entries are about as large as one chunk.
constexpr int kSmallPageEntryCount = 5;

uint64_t generate_token() {
  thread_local absl::BitGen generator;
  return absl::Uniform<uint64_t>(generator);
}

/// Sorts by sequence number.
std::string format_position(LogPosition position) {
  return fmt::format("{:016x}-{:016x}", position.sequence, position.token);
}

/// A `page_size` of 0 sets no limit.
etcd::RequestOp make_page(const std::string& key, const std::string& range_end, int64_t page_size) {
  etcd::RequestOp operation = make_range(key, range_end);
  operation.mutable_range()->set_limit(page_size);
  return operation;
}

schema::LogEntry parse_entry(const etcd::KeyValue& key_value) {
  schema::LogEntry entry;
  if (!entry.ParseFromString(key_value.value())) {
    throw IncompatibleStore(fmt::format("etcd key {} is not a log entry", key_value.key()));
  }
  if (entry.schema_version() == 0 || entry.schema_version() > kTagNameSchemaVersion) {
    throw IncompatibleStore(
        fmt::format("etcd key {} has schema version {}; this controller supports up to version {}",
                    key_value.key(), entry.schema_version(), kTagNameSchemaVersion));
  }
  return entry;
}

}  // namespace

bool ChangeLog::is_head_known(const std::string& head_value, LogPosition position) {
  return head_value == format_position(position) ||
         (!head_value.empty() && head_value < format_position({.sequence = position.sequence}));
}

std::string ChangeLog::get_log_key(uint64_t sequence) const {
  return fmt::format("{}log/{:016x}", prefix_, sequence);
}

std::string ChangeLog::get_chunk_prefix(uint64_t sequence) const {
  return fmt::format("{}chunk/{:016x}/", prefix_, sequence);
}

std::string ChangeLog::get_chunk_prefix(const schema::LogEntry& entry) const {
  return fmt::format("{}{:016x}/", get_chunk_prefix(entry.sequence()), entry.token());
}

std::string ChangeLog::get_chunk_key(const schema::LogEntry& entry, uint32_t index) const {
  return fmt::format("{}{:08x}", get_chunk_prefix(entry), index);
}

/// Sorts newest first, because etcd applies a limit cheaply only in ascending key order.
std::string ChangeLog::get_audit_key(uint64_t sequence) const {
  return fmt::format("{}audit/{:016x}", prefix_, std::numeric_limits<uint64_t>::max() - sequence);
}

etcd::Compare ChangeLog::compare_head(LogPosition position) const {
  etcd::Compare compare;
  compare.set_key(get_head_key());
  if (position.sequence == 0) {
    compare.set_version(0);
  } else {
    compare.set_target(etcd::Compare::VALUE);
    compare.set_value(format_position(position));
  }
  return compare;
}

std::vector<etcd::KeyValue> ChangeLog::read_remaining_pages(etcd::RequestOp operation,
                                                            const etcd::ResponseOp& first_page) {
  const auto& first_key_values = first_page.range().kvs();
  std::vector<etcd::KeyValue> key_values(first_key_values.begin(), first_key_values.end());
  for (int count = first_key_values.size(); count != 0 && count == operation.range().limit();) {
    // The pages overlap by one entry, whose token proves that they belong to one history.
    operation.mutable_range()->set_key(key_values.back().key());
    etcd::TxnRequest request;
    *request.add_success() = operation;
    const etcd::TxnResponse response = client_.run_transaction(request);
    const auto& page = response.responses(0).range().kvs();
    if (page.empty() || page[0].value() != key_values.back().value()) {
      throw StoreUnavailable(
          fmt::format("a checkpoint or a restore replaced {}", key_values.back().key()));
    }
    key_values.insert(key_values.end(), page.begin() + 1, page.end());
    count = page.size();
  }
  return key_values;
}

LogUpdate ChangeLog::read_after(LogPosition position) {
  // The last read may have failed because the entries take longer than one request's timeout.
  const int page_size = has_read_failed_.exchange(true) ? kSmallPageEntryCount : 0;
  LogUpdate update = read_pages_after(position, page_size);
  has_read_failed_ = false;
  return update;
}

LogUpdate ChangeLog::read_pages_after(LogPosition position, int page_size) {
  etcd::TxnRequest request;
  *request.add_compare() = compare_head(position);
  if (position.sequence != 0) {
    *request.add_failure() =
        make_page(get_log_key(position.sequence), get_prefix_end(prefix_ + "log/"), page_size);
  }
  const etcd::TxnResponse response = client_.run_transaction(request);
  LogUpdate update = {.position = position, .etcd_revision = response.header().revision()};
  if (response.succeeded()) {
    return update;
  }
  if (position.sequence == 0) {
    return read_from_checkpoint(page_size);
  }
  const auto& first_page = response.responses(0).range().kvs();
  if (first_page.empty() || parse_entry(first_page[0]).token() != position.token) {
    return read_from_checkpoint(page_size);
  }
  const auto key_values = read_remaining_pages(request.failure(0), response.responses(0));
  for (size_t index = 1; index < key_values.size(); ++index) {
    read_entry(parse_entry(key_values[index]), update);
  }
  return update;
}

LogUpdate ChangeLog::read_from_checkpoint(int page_size) {
  etcd::TxnRequest request;
  *request.add_success() = make_range(prefix_ + "checkpoint");
  *request.add_success() = make_page(prefix_ + "log/", get_prefix_end(prefix_ + "log/"), page_size);
  const etcd::TxnResponse response = client_.run_transaction(request);
  LogUpdate update = {.is_reset = true, .etcd_revision = response.header().revision()};
  for (const etcd::KeyValue& checkpoint : response.responses(0).range().kvs()) {
    read_entry(parse_entry(checkpoint), update);
  }
  for (const etcd::KeyValue& key_value :
       read_remaining_pages(request.success(1), response.responses(1))) {
    const schema::LogEntry entry = parse_entry(key_value);
    if (entry.sequence() > update.position.sequence + 1) {
      throw IncompatibleStore(
          fmt::format("etcd key {} is missing", get_log_key(update.position.sequence + 1)));
    }
    if (entry.sequence() > update.position.sequence) {
      read_entry(entry, update);
    } else if (entry.sequence() == update.position.sequence) {
      // The checkpoint's own token only names its chunks.
      update.position.token = entry.token();
    }
  }
  return update;
}

void ChangeLog::read_entry(const schema::LogEntry& entry, LogUpdate& update) {
  std::string payload = entry.payload();
  // One request for each chunk, so that its timeout does not limit the entry's size.
  for (uint32_t index = 0; index < entry.chunk_count(); ++index) {
    etcd::TxnRequest request;
    *request.add_success() = make_range(get_chunk_key(entry, index));
    const etcd::TxnResponse response = client_.run_transaction(request);
    const auto& chunks = response.responses(0).range().kvs();
    if (chunks.empty()) {
      throw StoreUnavailable(fmt::format("a newer checkpoint deleted {}", get_chunk_prefix(entry)));
    }
    payload += chunks[0].value();
  }
  if (!update.changes.emplace_back().ParseFromString(payload)) {
    throw IncompatibleStore(fmt::format("log entry {} is corrupt", entry.sequence()));
  }
  update.position = {entry.sequence(), entry.token()};
}

schema::LogEntry ChangeLog::prepare_entry(LogPosition position, const schema::StateChange& change) {
  schema::LogEntry entry;
  entry.set_schema_version(change.inventory().tag_names().empty() ? kSchemaVersion
                                                                  : kTagNameSchemaVersion);
  entry.set_sequence(position.sequence);
  entry.set_token(position.token);
  std::string payload = change.SerializeAsString();
  // An inline payload shares its request with the audit events.
  if (payload.size() <= kMaxValueSize / 4) {
    entry.set_payload(std::move(payload));
    return entry;
  }
  for (size_t offset = 0; offset < payload.size(); offset += kMaxValueSize) {
    etcd::TxnRequest request;
    *request.add_success() =
        make_put(get_chunk_key(entry, entry.chunk_count()), payload.substr(offset, kMaxValueSize));
    try {
      client_.run_transaction(request);
    } catch (const StoreUnavailable&) {
      // A full etcd accepts a transaction that only deletes.
      request.Clear();
      *request.add_success() = make_chunk_deletion(entry);
      client_.run_transaction(request);
      throw;
    }
    entry.set_chunk_count(entry.chunk_count() + 1);
  }
  return entry;
}

std::optional<LogPosition> ChangeLog::append(LogPosition position,
                                             const schema::StateChange& change,
                                             schema::v1::AuditLog audit_log) {
  const LogPosition next = {position.sequence + 1, generate_token()};
  const schema::LogEntry entry = prepare_entry(next, change);
  etcd::TxnRequest request;
  *request.add_compare() = compare_head(position);
  *request.add_success() = make_put(get_head_key(), format_position(next));
  *request.add_success() = make_put(get_log_key(next.sequence), entry.SerializeAsString());
  if (position.sequence == 0) {
    *request.add_success() = make_put(prefix_ + "checkpoint-position", format_position({}));
  }
  if (!audit_log.events().empty()) {
    for (schema::v1::AuditEvent& event : *audit_log.mutable_events()) {
      event.set_sequence(next.sequence);
    }
    *request.add_success() = make_put(get_audit_key(next.sequence), audit_log.SerializeAsString());
  }
  *request.add_failure() = make_range(get_log_key(next.sequence));

  const etcd::TxnResponse response = client_.run_transaction(request);
  if (response.succeeded()) {
    return next;
  }
  // The comparison also fails if an attempt that timed out on another member has committed.
  const auto& successor = response.responses(0).range().kvs();
  if (!successor.empty() && parse_entry(successor[0]).token() == next.token) {
    return next;
  }
  if (entry.chunk_count() > 0 && !successor.empty()) {
    etcd::TxnRequest cleanup;
    *cleanup.add_success() = make_chunk_deletion(entry);
    client_.run_transaction(cleanup);
  }
  return std::nullopt;
}

void ChangeLog::write_checkpoint(LogPosition position, const schema::StateChange& snapshot) {
  etcd::TxnRequest request;
  etcd::Compare& is_newer = *request.add_compare();
  is_newer.set_key(prefix_ + "checkpoint-position");
  is_newer.set_target(etcd::Compare::VALUE);
  is_newer.set_result(etcd::Compare::LESS);
  is_newer.set_value(format_position({.sequence = position.sequence}));

  // The entry at `position` must still be in the log: the store may have been restored since.
  etcd::TxnRequest read;
  *read.add_success() =
      make_page(get_log_key(position.sequence - std::min(position.sequence, kLogRetentionCount)),
                get_log_key(position.sequence + 1), kSmallPageEntryCount);
  const auto key_values =
      read_remaining_pages(read.success(0), client_.run_transaction(read).responses(0));
  std::vector<schema::LogEntry> entries;
  std::ranges::transform(key_values, std::back_inserter(entries), parse_entry);
  if (entries.empty() || entries.back().token() != position.token) {
    return;
  }
  etcd::Compare& is_same_history = *request.add_compare();
  is_same_history.set_key(key_values.rbegin()->key());
  is_same_history.set_target(etcd::Compare::VALUE);
  is_same_history.set_value(key_values.rbegin()->value());

  const schema::LogEntry entry = prepare_entry({position.sequence, generate_token()}, snapshot);
  *request.add_success() = make_put(is_newer.key(), is_newer.value());
  *request.add_success() = make_put(prefix_ + "checkpoint", entry.SerializeAsString());
  add_deletions(entry, entries, request);
  if (position.sequence > kAuditRetentionCount) {
    *request.add_success() =
        make_delete(get_audit_key(position.sequence - kAuditRetentionCount), get_audit_key(0));
  }
  if (client_.run_transaction(request).succeeded() || entry.chunk_count() == 0) {
    return;
  }
  // The comparison also fails if an attempt that timed out on another member has committed.
  etcd::TxnRequest cleanup;
  etcd::Compare& is_committed = *cleanup.add_compare();
  is_committed.set_key(prefix_ + "checkpoint");
  is_committed.set_target(etcd::Compare::VALUE);
  is_committed.set_value(entry.SerializeAsString());
  *cleanup.add_failure() = make_chunk_deletion(entry);
  client_.run_transaction(cleanup);
}

etcd::RequestOp ChangeLog::make_chunk_deletion(const schema::LogEntry& entry) const {
  return make_delete(get_chunk_prefix(entry), get_prefix_end(get_chunk_prefix(entry)));
}

void ChangeLog::add_deletions(const schema::LogEntry& checkpoint,
                              const std::vector<schema::LogEntry>& entries,
                              etcd::TxnRequest& request) const {
  std::set<std::string> kept_prefixes = {get_chunk_prefix(checkpoint)};
  // The oldest entry that remains is only compared with a replica's position, and needs no chunks.
  auto oldest = entries.rbegin();
  for (size_t size = 0; size < kLogRetentionSize && std::next(oldest) != entries.rend(); ++oldest) {
    size += oldest->payload().size() + oldest->chunk_count() * kMaxValueSize;
    if (oldest->chunk_count() > 0) {
      kept_prefixes.insert(get_chunk_prefix(*oldest));
    }
  }
  *request.add_success() = make_delete(get_log_key(0), get_log_key(oldest->sequence()));
  // No other append or checkpoint up to this sequence can commit any more.
  std::string start = get_chunk_prefix(0);
  for (const std::string& prefix : kept_prefixes) {
    *request.add_success() = make_delete(start, prefix);
    start = get_prefix_end(prefix);
  }
  *request.add_success() = make_delete(start, get_chunk_prefix(checkpoint.sequence() + 1));
}

schema::v1::AuditLog ChangeLog::read_audit_log(uint32_t limit) {
  etcd::TxnRequest request;
  *request.add_success() = make_page(prefix_ + "audit/", get_prefix_end(prefix_ + "audit/"), limit);
  const etcd::TxnResponse response = client_.run_transaction(request);
  const auto& key_values = response.responses(0).range().kvs();
  schema::v1::AuditLog audit_log;
  for (auto key_value = key_values.rbegin(); key_value != key_values.rend(); ++key_value) {
    audit_log.MergeFromString(key_value->value());
  }
  return audit_log;
}

}  // namespace overlay::store
