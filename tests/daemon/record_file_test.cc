#include "daemon/record_file.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "common/file.h"
#include "daemon/event_loop.h"
#include "daemon/leases/start_barrier.h"
#include "daemon/record_entries.h"
#include "daemon/state.pb.h"
#include "tests/common/temporary_directory.h"

namespace overlay::daemon {
namespace {

using protocol::RecordKey;
using protocol::RecordKind;

constexpr RecordKey kFirstKey = {RecordKind::kMove, 1, 2, 3};
constexpr RecordKey kSecondKey = {RecordKind::kMove, 4};
constexpr RecordKey kOpenFormatsKey = {RecordKind::kOpenFormats};

std::string put_and_get_error(RecordFile& record, const RecordKey& key, const std::string& value) {
  record.put_entry(key, value);
  return record.get_error();
}

std::string erase_and_get_error(RecordFile& record, const RecordKey& key) {
  record.erase_entry(key);
  return record.get_error();
}

class RecordFileTest : public ::testing::Test {
 protected:
  RecordFileTest() { record_.take_ownership(); }

  RecordFile open_record() const { return RecordFile(directory_.get_path()); }
  std::filesystem::path get_log_path() const { return directory_.get_path() / "record"; }

  common::TemporaryDirectory directory_;
  RecordFile record_{directory_.get_path()};
};

TEST_F(RecordFileTest, NextProcessFindsTheLastValueOfEachEntry) {
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "old"), "");
  ASSERT_EQ(put_and_get_error(record_, kSecondKey, "erased"), "");
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, ""), "");
  ASSERT_EQ(erase_and_get_error(record_, kSecondKey), "");
  RecordFile next = open_record();
  next.take_ownership();
  EXPECT_THAT(next.list_entries(RecordKind::kMove),
              ::testing::ElementsAre(std::pair(kFirstKey, "")));
  EXPECT_NE(next.get_complete_since(), protocol::kNever);
  EXPECT_EQ(next.get_complete_since(), record_.get_complete_since());
}

TEST_F(RecordFileTest, WriteThatWasInterruptedAtAnyByteHasNoEffect) {
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "old"), "");
  const size_t complete_size = std::filesystem::file_size(get_log_path());
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, std::string(200, '\0')), "");
  const std::string log = common::read_file(get_log_path());
  for (size_t size = complete_size; size < log.size(); ++size) {
    common::write_file_atomically(get_log_path(), log.substr(0, size), 0600,
                                  common::Durability::kPageCache);
    RecordFile next = open_record();
    next.take_ownership();
    ASSERT_EQ(put_and_get_error(next, kSecondKey, "new"), "");
    EXPECT_THAT(open_record().list_entries(RecordKind::kMove),
                ::testing::ElementsAre(std::pair(kFirstKey, "old"), std::pair(kSecondKey, "new")));
  }
}

TEST_F(RecordFileTest, InvertedBitYieldsNoEntryThatWasNotWritten) {
  const size_t start_size = std::filesystem::file_size(get_log_path());
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "value"), "");
  const std::string log = common::read_file(get_log_path());
  for (size_t bit = start_size * 8; bit < log.size() * 8; ++bit) {
    std::string damaged_log = log;
    damaged_log[bit / 8] ^= 1 << bit % 8;
    common::write_file_atomically(get_log_path(), damaged_log, 0600,
                                  common::Durability::kPageCache);
    EXPECT_THAT(open_record().list_entries(RecordKind::kMove),
                ::testing::Each(std::pair(kFirstKey, "value")))
        << bit;
  }
}

TEST_F(RecordFileTest, DamagedSizeCountsAsALostRecord) {
  const size_t first_offset = std::filesystem::file_size(get_log_path());
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "value"), "");
  const size_t second_offset = std::filesystem::file_size(get_log_path());
  ASSERT_EQ(put_and_get_error(record_, kSecondKey, "value"), "");
  const std::string log = common::read_file(get_log_path());
  for (const size_t offset : {first_offset, second_offset}) {
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged_log = log;
      damaged_log[offset] ^= 1 << bit;
      common::write_file_atomically(get_log_path(), damaged_log, 0600,
                                    common::Durability::kPageCache);
      EXPECT_GT(protocol::decode_time(open_record().find_entry({RecordKind::kFencedUntil})),
                get_monotonic_time())
          << "offset " << offset << ", bit " << bit;
    }
  }
}

TEST_F(RecordFileTest, HandoverKeepsOnlyTheChangesMadeAfterTheFreeze) {
  RecordFile next = open_record();
  ASSERT_EQ(put_and_get_error(next, kFirstKey, "while preparing"), "");
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "final"), "");
  next.catch_up();
  EXPECT_EQ(next.find_entry(kFirstKey), "final");
  ASSERT_EQ(put_and_get_error(next, kSecondKey, "imported"), "");
  EXPECT_EQ(open_record().find_entry(kSecondKey), std::nullopt);
  next.take_ownership();
  EXPECT_THAT(
      open_record().list_entries(RecordKind::kMove),
      ::testing::ElementsAre(std::pair(kFirstKey, "final"), std::pair(kSecondKey, "imported")));
}

TEST_F(RecordFileTest, CompactionKeepsTheChangesThatAWorkerMakesMeanwhile) {
  constexpr uint64_t kEntryCount = 2000;
  // A compaction repairs a failed write and clears its error, but the warning remains.
  const auto warning_sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(1);
  warning_sink->set_level(spdlog::level::warn);
  spdlog::default_logger()->sinks().push_back(warning_sink);
  std::atomic<bool> is_finished = false;
  std::thread worker([&] {
    for (uint64_t index = 0; index < kEntryCount; ++index) {
      record_.put_entry(kFirstKey, fmt::format("{:2000}", index));
      record_.put_entry({RecordKind::kFence, index}, "");
    }
    is_finished = true;
  });
  while (!is_finished) {
    EXPECT_EQ(record_.get_error(), "");
    record_.compact_log();
  }
  worker.join();
  spdlog::default_logger()->sinks().pop_back();
  EXPECT_THAT(warning_sink->last_formatted(), ::testing::IsEmpty());
  EXPECT_EQ(record_.get_error(), "");
  record_.compact_log();
  EXPECT_LT(std::filesystem::file_size(get_log_path()), kEntryCount * 2000 / 2);
  EXPECT_EQ(open_record().list_entries(RecordKind::kFence).size(), kEntryCount);
  EXPECT_EQ(open_record().find_entry(kFirstKey), record_.find_entry(kFirstKey));
}

/// While it exists, a write that would make any file longer than `size` fails.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(size_t size) {
    ::getrlimit(RLIMIT_FSIZE, &original_limit_);
    const rlimit limit = {size, original_limit_.rlim_max};
    std::signal(SIGXFSZ, SIG_IGN);
    ::setrlimit(RLIMIT_FSIZE, &limit);
  }
  ~FileSizeLimit() { ::setrlimit(RLIMIT_FSIZE, &original_limit_); }

 private:
  rlimit original_limit_ = {};
};

TEST_F(RecordFileTest, FailedWriteTakesEffectAndNextProcessTrustsNoEntry) {
  ASSERT_EQ(put_and_get_error(record_, kOpenFormatsKey, "1"), "");
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "old"), "");
  {
    const FileSizeLimit limit(std::filesystem::file_size(get_log_path()) + 2);
    record_.put_entry(kFirstKey, "too long");
  }
  EXPECT_EQ(record_.find_entry(kFirstKey), "too long");
  EXPECT_THAT(record_.get_error(), ::testing::HasSubstr("File too large"));
  EXPECT_EQ(std::filesystem::file_size(get_log_path()), 0);
  const protocol::Time start_time = get_monotonic_time();
  const RecordFile next = open_record();
  EXPECT_EQ(next.find_entry(kFirstKey), std::nullopt);
  EXPECT_EQ(next.find_entry(kOpenFormatsKey), std::nullopt);
  EXPECT_EQ(next.get_complete_since(), protocol::kNever);
  EXPECT_GE(protocol::decode_time(next.find_entry({RecordKind::kFencedUntil})),
            start_time + protocol::kFenceDuration);
}

TEST_F(RecordFileTest, RecordIsWrittenAgainOnceThereIsSpace) {
  ASSERT_EQ(put_and_get_error(record_, kSecondKey, "erased"), "");
  {
    const FileSizeLimit limit(1);
    record_.put_entry(kFirstKey, "new");
    record_.compact_log();
    record_.erase_entry(kSecondKey);
  }
  record_.compact_log();
  EXPECT_EQ(record_.get_error(), "");
  const RecordFile next = open_record();
  EXPECT_THAT(next.list_entries(RecordKind::kMove),
              ::testing::ElementsAre(std::pair(kFirstKey, "new")));
  EXPECT_EQ(next.get_complete_since(), record_.get_complete_since());
  EXPECT_EQ(next.find_entry({RecordKind::kFencedUntil}), std::nullopt);
}

TEST_F(RecordFileTest, HandoverPassesOnTheEntriesThatTheFileLacks) {
  RecordFile next = open_record();
  {
    const FileSizeLimit limit(1);
    record_.put_entry(kFirstKey, "unsaved");
    next.catch_up(record_.export_unsaved_entries());
    next.take_ownership();
  }
  EXPECT_EQ(next.find_entry(kFirstKey), "unsaved");
  EXPECT_EQ(next.get_complete_since(), record_.get_complete_since());
  EXPECT_NE(next.get_error(), "");
}

TEST_F(RecordFileTest, IncompleteLogOfRelease030KeepsItsEntriesButProvesNothing) {
  ASSERT_EQ(put_and_get_error(record_, kOpenFormatsKey, "1"), "");
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "kept"), "");
  std::string log = common::read_file(get_log_path());
  log[log.find('\n') - 1] = '1';
  common::write_file_atomically(get_log_path(), log);
  const RecordFile next = open_record();
  EXPECT_EQ(next.find_entry(kFirstKey), "kept");
  EXPECT_EQ(next.find_entry(kOpenFormatsKey), std::nullopt);
  EXPECT_EQ(next.get_complete_since(), protocol::kNever);
}

TEST_F(RecordFileTest, ChangeByRelease030DiscardsEarlierAliasEntries) {
  constexpr RecordKey kAliasKey = {RecordKind::kInboundAliases, 1, 2};
  ASSERT_EQ(put_and_get_error(record_, kAliasKey, "1"), "");
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "kept"), "");
  EXPECT_EQ(open_record().find_entry(kAliasKey), "1");
  RecordChange change;
  change.set_kind(static_cast<uint32_t>(RecordKind::kLeaseHolder));
  change.set_value("1");
  common::write_file_atomically(get_log_path(), common::read_file(get_log_path()) +
                                                    static_cast<char>(change.ByteSizeLong()) +
                                                    change.SerializeAsString());
  RecordFile next = open_record();
  EXPECT_EQ(next.find_entry(kAliasKey), std::nullopt);
  EXPECT_EQ(next.find_entry(kFirstKey), "kept");
  next.take_ownership();
  ASSERT_EQ(put_and_get_error(next, kAliasKey, "2"), "");
  EXPECT_EQ(open_record().find_entry(kAliasKey), "2");
}

TEST_F(RecordFileTest, AliasLeaseOfThePreviousReleaseDelaysNoStart) {
  const std::string expiry = protocol::encode_number(
      (get_monotonic_time() + protocol::kFormatCloseDelay).time_since_epoch().count());
  record_.put_entry({RecordKind::kFencedUntil}, expiry);
  EXPECT_GT(StartBarrier(record_).compute_fence_delay(), protocol::Duration{});
  record_.put_entry({RecordKind::kFencedUntil}, expiry + " aliases");
  EXPECT_EQ(StartBarrier(record_).compute_fence_delay(), protocol::Duration{});
}

TEST_F(RecordFileTest, FilesOfThePreviousReleaseReplaceAnOlderRecord) {
  ASSERT_EQ(put_and_get_error(record_, kFirstKey, "outdated"), "");
  const std::string boot_id = common::read_file("/proc/sys/kernel/random/boot_id");
  for (const auto& [name, content] : std::map<std::string, std::string>{
           {"open-formats", fmt::format("1 {} 3\n", boot_id.substr(0, 36))},
           {"fenced-until", "1 12345\n"},
           {"direct-senders", "1\n100 7 8\n100 7 9\n"},
           {"port-workers.json", R"({"workers_v1":{"web-1":2}})"}}) {
    common::write_file_atomically(directory_.get_path() / name, content);
  }
  EXPECT_EQ(open_record().get_complete_since(), protocol::kNever);
  open_record().take_ownership();
  EXPECT_FALSE(std::filesystem::exists(directory_.get_path() / "open-formats"));

  RecordFile next = open_record();
  EXPECT_EQ(next.find_entry(kFirstKey), std::nullopt);
  EXPECT_EQ(next.find_entry(kOpenFormatsKey), "3");
  EXPECT_EQ(next.find_entry({RecordKind::kFencedUntil}), "12345");
  EXPECT_EQ(next.find_entry(make_port_worker_key("web-1")), "2");
}

}  // namespace
}  // namespace overlay::daemon
