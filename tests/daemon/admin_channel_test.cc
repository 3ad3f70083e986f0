#include "daemon/admin_channel.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include "common/system_error.h"
#include "daemon/handover/handover.h"

namespace overlay::daemon {
namespace {

using namespace std::chrono_literals;

std::pair<AdminChannel, AdminChannel> connect_channels() {
  std::array<int, 2> sockets = {};
  common::check_system_call(::socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), "socketpair");
  return {AdminChannel(common::FileDescriptor(sockets[0])),
          AdminChannel(common::FileDescriptor(sockets[1]))};
}

TEST(AdminChannelTest, LargeMessageWithManyDescriptorsNeedsNoReader) {
  constexpr uint32_t kDescriptorCount = 300;
  auto [sender, receiver] = connect_channels();
  admin::Response sent;
  sent.set_status_json(std::string(4 << 20, 'x'));
  DescriptorList descriptors;
  for (uint32_t index = 0; index < kDescriptorCount; ++index) {
    descriptors.add(common::check_descriptor(::eventfd(index + 1, 0), "eventfd"));
  }
  sender.send_message(sent, descriptors);

  admin::Response received;
  descriptors = receiver.receive_message(received, 0ms);
  EXPECT_TRUE(received.status_json() == sent.status_json());
  for (uint32_t index = 0; index < kDescriptorCount; ++index) {
    eventfd_t value = 0;
    ::eventfd_read(descriptors.take(index).get(), &value);
    ASSERT_EQ(value, index + 1);
  }
  EXPECT_THROW(descriptors.take(0), std::runtime_error);
  EXPECT_THROW(descriptors.take(kDescriptorCount), std::runtime_error);
}

TEST(AdminChannelTest, SilenceAndMalformedPacketsThrow) {
  auto [sender, receiver] = connect_channels();
  admin::Request request;
  EXPECT_THROW(receiver.receive_message(request, 1ms), std::runtime_error);
  for (const std::string_view packet : {"status", "\x02\xFF", "\x03", "\x01"}) {
    ::send(sender.get_descriptor(), packet.data(), packet.size(), 0);
    EXPECT_THROW(receiver.receive_message(request, 1ms), std::runtime_error);
  }
}

TEST(HandoverMemoryTest, FrozenStateOfAnySizeArrives) {
  const common::FileDescriptor file = HandoverMemory::create_file();
  HandoverMemory old_process(file.get());
  const HandoverMemory new_process(file.get());
  for (const size_t size : {100, 5 << 20}) {
    admin::Response response;
    response.mutable_frozen_state()->add_engine_states(std::string(size, 'x'));
    old_process.store_frozen_state(response);
    EXPECT_EQ(response.has_frozen_state(), size > 100);
    new_process.load_frozen_state(response);
    EXPECT_TRUE(response.frozen_state().engine_states(0) == std::string(size, 'x'));
  }
}

TEST(HandoverMemoryTest, FirstDecisionWins) {
  for (const bool is_commit_first : {true, false}) {
    const common::FileDescriptor memory = HandoverMemory::create_file();
    HandoverMemory old_process(memory.get());
    HandoverMemory new_process(memory.get());
    EXPECT_TRUE(is_commit_first ? new_process.try_claim() : old_process.try_abort());
    EXPECT_FALSE(is_commit_first ? old_process.try_abort() : new_process.try_claim());
    EXPECT_EQ(new_process.try_commit(), is_commit_first);
    EXPECT_FALSE(old_process.try_abort());
    EXPECT_FALSE(old_process.try_revoke_claim());
  }
}

TEST(HandoverMemoryTest, RevokedClaimCannotBeCommitted) {
  const common::FileDescriptor memory = HandoverMemory::create_file();
  HandoverMemory old_process(memory.get());
  HandoverMemory new_process(memory.get());
  ASSERT_TRUE(new_process.try_claim());
  EXPECT_TRUE(old_process.try_revoke_claim());
  EXPECT_FALSE(new_process.try_commit());
}

}  // namespace
}  // namespace overlay::daemon
