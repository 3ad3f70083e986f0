#include "common/unix_socket.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <array>

#include "tests/common/temporary_directory.h"

namespace overlay::common {
namespace {

TEST(UnixSocketTest, DescriptorArrivesAndTruncationFails) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "test.sock";
  listen_unix(path, SOCK_SEQPACKET);
  const FileDescriptor listener = listen_unix(path, SOCK_SEQPACKET);
  const FileDescriptor client = connect_unix(path, SOCK_SEQPACKET);
  const FileDescriptor server(::accept(listener.get(), nullptr, nullptr));
  const FileDescriptor event(::eventfd(7, 0));
  std::array<uint8_t, 2> data = {1, 2};
  ASSERT_EQ(send_with_descriptors(client.get(), data, std::array{event.get()}), 2);
  ASSERT_EQ(send_with_descriptors(client.get(), data, {}), 2);

  std::vector<FileDescriptor> descriptors;
  ASSERT_EQ(receive_with_descriptors(server.get(), data, descriptors), 2);
  ASSERT_EQ(descriptors.size(), 1U);
  eventfd_t value = 0;
  ::eventfd_read(descriptors[0].get(), &value);
  EXPECT_EQ(value, 7U);

  EXPECT_EQ(receive_with_descriptors(server.get(), std::span(data).first(1), descriptors), -1);
  EXPECT_EQ(errno, EMSGSIZE);
}

TEST(UnixSocketTest, LongPathIsRefusedInsteadOfTruncated) {
  const TemporaryDirectory directory;
  EXPECT_THROW(listen_unix(directory.get_path() / std::string(108, 'x')), std::system_error);
}

}  // namespace
}  // namespace overlay::common
