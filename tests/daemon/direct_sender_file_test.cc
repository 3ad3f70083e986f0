#include "daemon/direct_sender_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "tests/common/temporary_directory.h"

namespace overlay::daemon {
namespace {

TEST(DirectSenderFile, TheNextProcessReadsTheSendersOfUnfinishedMoves) {
  const common::TemporaryDirectory directory;
  const auto record = open_direct_sender_record(directory.get_path());
  record->add_sender({100, 0x020000000001}, 0xC0000201);
  record->add_sender({100, 0x020000000001}, 0xC0000202);
  record->add_sender({200, 0x020000000001}, 0xC0000203);
  record->remove_vm({200, 0x020000000001});

  const auto next_record = open_direct_sender_record(directory.get_path());
  EXPECT_THAT(next_record->get_senders({100, 0x020000000001}),
              ::testing::ElementsAre(0xC0000201, 0xC0000202));
  EXPECT_THAT(next_record->get_senders({200, 0x020000000001}), ::testing::IsEmpty());
}

}  // namespace
}  // namespace overlay::daemon
