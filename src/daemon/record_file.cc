#include "daemon/record_file.h"

#include <fcntl.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <spdlog/spdlog.h>
#include <xxhash.h>

#include "common/file.h"
#include "common/system_error.h"
#include "daemon/event_loop.h"
#include "daemon/legacy_runtime_files.h"
#include "daemon/state.pb.h"
#include "protocol/time.h"

namespace overlay::daemon {
namespace {

using protocol::RecordKey;
using protocol::RecordKind;

constexpr std::string_view kMagic = "overlayd-record 1 ";
constexpr size_t kMinCompactionSize = size_t{256} << 10;

uint32_t compute_checksum(RecordChange change) {
  change.clear_checksum();
  const std::string content = change.SerializeAsString();
  return XXH32(content.data(), content.size(), 0);
}

bool is_intact(const RecordChange& change) {
  return change.has_checksum() ? change.checksum() == compute_checksum(change)
                               : RecordChange::GetReflection()->GetUnknownFields(change).empty();
}

void encode_change(const RecordKey& key, std::optional<std::string_view> value, std::string& log) {
  RecordChange change;
  change.set_kind(static_cast<uint32_t>(key.kind));
  change.set_first(key.first);
  change.set_second(key.second);
  change.set_third(key.third);
  if (value) {
    change.set_value(value->data(), value->size());
  }
  change.set_checksum(compute_checksum(change));
  google::protobuf::io::StringOutputStream output(&log);
  google::protobuf::util::SerializeDelimitedToZeroCopyStream(change, &output);
}

std::string encode_entries(const std::map<RecordKey, std::string>& entries) {
  std::string log;
  for (const auto& [key, value] : entries) {
    encode_change(key, value, log);
  }
  return log;
}

/// Tells a damaged size, which points beyond the log's end, from an interrupted last write.
bool ends_with_complete_change(std::string_view tail) {
  RecordChange change;
  for (size_t size = 1; size < tail.size(); ++size) {
    if (change.ParseFromArray(tail.data() + tail.size() - size, static_cast<int>(size)) &&
        change.has_checksum() && is_intact(change)) {
      return true;
    }
  }
  return false;
}

/// Returns the size of the complete changes at the start of `log`, or nothing if one is damaged.
std::optional<size_t> replay_changes(std::string_view log,
                                     std::map<RecordKey, std::string>& entries) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(log.data()),
                                               static_cast<int>(log.size()));
  size_t complete_size = 0;
  std::string content;
  for (int size = 0; input.ReadVarintSizeAsInt(&size) && input.ReadString(&content, size);) {
    RecordChange change;
    if (!change.ParseFromString(content) || !is_intact(change)) {
      return std::nullopt;
    }
    const RecordKey key = {static_cast<RecordKind>(change.kind()), change.first(), change.second(),
                           change.third()};
    if (change.has_value()) {
      entries[key] = change.value();
    } else {
      entries.erase(key);
    }
    if (!change.has_checksum()) {
      // Release 0.3.0 wrote the change. Its leases end the peers' aliases, and its frames
      // outdate the crash log, but it keeps the entries.
      for (const RecordKind kind : {RecordKind::kInboundAliases, RecordKind::kInboundSnapshots}) {
        entries.erase(entries.lower_bound({kind}),
                      entries.upper_bound({kind, UINT64_MAX, UINT64_MAX}));
      }
    }
    complete_size = input.CurrentPosition();
  }
  return ends_with_complete_change(log.substr(complete_size)) ? std::nullopt
                                                              : std::optional(complete_size);
}

std::map<RecordKey, std::string> make_entries_of_lost_record() {
  const protocol::Time expiry = get_monotonic_time() + protocol::kFenceDuration;
  return {{{RecordKind::kFencedUntil}, protocol::encode_number(expiry.time_since_epoch().count())}};
}

}  // namespace

const std::string& get_boot_id() {
  static const std::string boot_id = [] {
    std::string text = common::read_file("/proc/sys/kernel/random/boot_id");
    std::erase(text, '\n');
    return text;
  }();
  return boot_id;
}

RecordFile::RecordFile(std::filesystem::path runtime_directory)
    : directory_(std::move(runtime_directory)),
      header_prefix_(fmt::format("{}{} ", kMagic, get_boot_id())) {
  load_entries();
}

void RecordFile::load_entries() {
  entries_.clear();
  file_.reset();
  has_log_ = false;
  if (has_legacy_files(directory_)) {
    is_from_earlier_boot_ = !read_legacy_files(directory_, get_boot_id(), entries_);
    return;
  }
  file_.reset(::open((directory_ / "record").c_str(), O_RDWR | O_CLOEXEC));
  const std::string log = read_log(0);
  const size_t header_size = header_prefix_.size() + 2;
  if (log.size() < header_size || !log.starts_with(header_prefix_)) {
    is_from_earlier_boot_ = log.size() >= header_size && log.starts_with(kMagic);
    if (file_ && log.empty()) {
      entries_ = make_entries_of_lost_record();
    }
    return;
  }
  const auto size = replay_changes(std::string_view(log).substr(header_size), entries_);
  if (!size) {
    spdlog::warn("ignoring {}, which is damaged", (directory_ / "record").string());
    entries_ = make_entries_of_lost_record();
    return;
  }
  log_size_ = header_size + *size;
  has_log_ = log[header_prefix_.size()] == '0';
  if (!has_log_) {
    entries_.erase({RecordKind::kOpenFormats});
    entries_.erase({RecordKind::kCompleteSince});
  }
}

std::string RecordFile::read_log(size_t offset) const {
  std::string log;
  std::array<char, 16384> buffer;
  while (file_) {
    const size_t size = common::check_system_call(
        ::pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset + log.size())),
        "read the runtime record");
    log.append(buffer.data(), size);
    if (size < buffer.size()) {
      break;
    }
  }
  return log;
}

void RecordFile::catch_up(const std::optional<std::string>& unsaved_entries) {
  const std::scoped_lock lock(mutex_);
  const bool has_changes = !std::exchange(pending_changes_, {}).empty();
  char flag = 0;
  if (unsaved_entries) {
    has_log_ = false;
    entries_.clear();
    replay_changes(*unsaved_entries, entries_);
    return;
  }
  const bool is_same_log =
      has_log_ && !has_changes &&
      ::pread(file_.get(), &flag, 1, static_cast<off_t>(header_prefix_.size())) == 1 && flag == '0';
  if (const auto size =
          is_same_log ? replay_changes(read_log(log_size_), entries_) : std::nullopt) {
    log_size_ += *size;
  } else {
    load_entries();
  }
}

std::optional<std::string> RecordFile::export_unsaved_entries() const {
  const std::scoped_lock lock(mutex_);
  return has_log_ ? std::nullopt : std::optional(encode_entries(entries_));
}

std::string RecordFile::get_error() const {
  const std::scoped_lock lock(mutex_);
  return error_;
}

void RecordFile::take_ownership() {
  is_owner_ = true;
  const std::string changes = std::exchange(pending_changes_, {});
  if (has_log_) {
    if (!read_log(log_size_).empty()) {
      // The previous process died in the middle of a write.
      common::check_system_call(::ftruncate(file_.get(), static_cast<off_t>(log_size_)),
                                "truncate the runtime record");
    }
    append_to_log(changes);
  } else {
    replace_log(entries_, std::nullopt);
  }
  start_recording(get_monotonic_time());
}

void RecordFile::persist_change(const RecordKey& key, std::optional<std::string_view> value) {
  encode_change(key, value, pending_changes_);
  if (is_owner_ && has_log_) {
    append_to_log(std::exchange(pending_changes_, {}));
  }
}

void RecordFile::append_to_log(std::string_view changes) {
  while (!changes.empty()) {
    const ssize_t size =
        ::pwrite(file_.get(), changes.data(), changes.size(), static_cast<off_t>(log_size_));
    if (size < 0) {
      return discard_log(std::generic_category().message(errno));
    }
    log_size_ += size;
    changes.remove_prefix(size);
  }
}

void RecordFile::discard_log(std::string_view cause) {
  const std::filesystem::path path = directory_ / "record";
  common::check_descriptor(::open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
                           "truncate " + path.string());
  remove_legacy_files(directory_);
  has_log_ = false;
  error_ = fmt::format("cannot write {} ({}); a restart would wait for leases to expire",
                       path.string(), cause);
  spdlog::warn("{}", error_);
}

void RecordFile::compact_log() {
  std::unique_lock lock(mutex_);
  const size_t log_size = log_size_;
  if (!has_log_) {
    const EntryMap entries = entries_;
    pending_changes_.clear();
    lock.unlock();
    replace_log(entries, std::nullopt);
  } else if (log_size > std::max(kMinCompactionSize, 4 * compacted_size_)) {
    lock.unlock();
    const size_t header_size = header_prefix_.size() + 2;
    EntryMap entries;
    if (replay_changes(read_log(header_size).substr(0, log_size - header_size), entries)) {
      replace_log(entries, log_size);
    } else {
      lock.lock();
      discard_log("it is damaged");
    }
  }
}

void RecordFile::replace_log(const EntryMap& entries, std::optional<size_t> offset) {
  const std::string log = header_prefix_ + "0\n" + encode_entries(entries);
  const std::filesystem::path temporary_path = directory_ / "record.tmp";
  try {
    common::FileDescriptor file = common::check_descriptor(
        ::open(temporary_path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600),
        "create " + temporary_path.string());
    common::write_all(file.get(), log, temporary_path.string());
    const std::scoped_lock lock(mutex_);
    if (offset && !has_log_) {
      // A worker has discarded the log that `entries` came from.
      ::unlink(temporary_path.c_str());
      return;
    }
    const std::string tail = offset ? read_log(*offset) : std::exchange(pending_changes_, {});
    common::write_all(file.get(), tail, temporary_path.string());
    std::filesystem::rename(temporary_path, directory_ / "record");
    std::swap(file_, file);
    has_log_ = true;
    error_.clear();
    compacted_size_ = log.size();
    log_size_ = log.size() + tail.size();
    remove_legacy_files(directory_);
  } catch (const std::system_error& error) {
    ::unlink(temporary_path.c_str());
    const std::scoped_lock lock(mutex_);
    if (!has_log_ && error_.empty()) {
      discard_log(error.code().message());
    }
  }
}

}  // namespace overlay::daemon
