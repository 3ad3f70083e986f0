// A faulty guest harms only itself.
#include <fcntl.h>
#include <sys/eventfd.h>

#include "io/vhost/guest_memory.h"
#include "tests/io/vhost_port_fixture.h"
#include "wire/inner_frame.h"

namespace overlay::testing {
namespace {

using vhost::Descriptor;
using vhost::kDescriptorIndirect;
using vhost::kDescriptorNext;
using vhost::kDescriptorWrite;

class VhostFaultTest : public VhostPortTest {
 protected:
  void expect_disconnection_and_recovery() {
    EXPECT_TRUE(wait_until(poller_, [&] { return guest_.is_disconnected(); }));
    EXPECT_EQ(port_->get_guest_state(), datapath::GuestState::kDetached);
    EXPECT_EQ(get_counter(*port_, "protocol_errors"), ++error_count_);
    guest_.attach_device(socket_path_);
    expect_forwarding();
  }

  void send_region(const vhost::RegionDescription& region, const std::vector<int>& descriptors) {
    const struct {
      uint64_t count;
      vhost::RegionDescription region;
    } table = {1, region};
    guest_.send_request(Request::kSetMemoryTable, get_object_bytes(table), descriptors);
  }

  uint64_t error_count_ = 0;
};

TEST_F(VhostFaultTest, DropsInvalidTransmitBuffersAndReturnsThem) {
  constexpr uint64_t kData = TestGuest::kFirstBufferAddress;
  constexpr uint64_t kTable = 0x100000;
  const Descriptor nested = {kTable, sizeof(Descriptor), kDescriptorIndirect, 0};
  std::memcpy(guest_.get_memory(kTable), &nested, sizeof(nested));
  guest_.get_queue(kTransmitQueue).descriptors[200] = {kData, 0, kDescriptorNext, 200};
  const std::vector<std::pair<const char*, Descriptor>> cases = {
      {"beyond memory", {TestGuest::kMemorySize, 100, 0, 0}},
      {"ends beyond memory", {TestGuest::kMemorySize - 99, 100, 0, 0}},
      {"address overflow", {UINT64_MAX - 10, 100, 0, 0}},
      {"size overflow", {kData, UINT32_MAX, 0, 0}},
      {"no Ethernet header", {kData, 25, 0, 0}},
      {"device-writable", {kData, 100, kDescriptorWrite, 0}},
      {"loop", {kData, 100, kDescriptorNext, 200}},
      {"next beyond the table", {kData, 100, kDescriptorNext, TestGuest::kQueueSize}},
      {"nested indirect table", nested},
      {"empty indirect table", {kTable, 0, kDescriptorIndirect, 0}},
      {"indirect table beyond memory", {TestGuest::kMemorySize - 8, 16, kDescriptorIndirect, 0}},
  };
  uint64_t drop_count = 0;
  for (const auto& [name, descriptor] : cases) {
    SCOPED_TRACE(name);
    guest_.publish_chain(kTransmitQueue, {descriptor});
    EXPECT_THAT(receive_batch(*port_), IsEmpty());
    EXPECT_EQ(get_counter(*port_, "drop_invalid_buffer"), ++drop_count);
    const TestGuest::Queue& queue = guest_.get_queue(kTransmitQueue);
    EXPECT_EQ(queue.used_header.index, queue.available_header.index);
    expect_forwarding();
  }
}

TEST_F(VhostFaultTest, DropsAnOversizeFrameAndAHeadBeyondTheTable) {
  expect_forwarding();
  guest_.transmit_frame(make_frame(datapath::kMaxGuestFrameSize + 1));
  guest_.publish_head(kTransmitQueue, TestGuest::kQueueSize);
  EXPECT_THAT(receive_batch(*port_), IsEmpty());
  EXPECT_EQ(get_counter(*port_, "drop_oversize_frame"), 1);
  EXPECT_EQ(get_counter(*port_, "drop_invalid_buffer"), 1);
}

TEST_F(VhostFaultTest, EndsATransmitBatchAfterAFewHundredDescriptors) {
  for (int index = 0; index < 20; ++index) {
    guest_.transmit_frame(frame_, std::vector<uint32_t>(102, 2), /*is_indirect=*/true);
  }
  for (int batch = 0; batch < 4; ++batch) {
    EXPECT_EQ(receive_batch(*port_), std::vector(5, frame_));
  }
}

TEST_F(VhostFaultTest, FreesTheMemoryOfAFrontEndOnAnotherThread) {
  constexpr size_t kSize = size_t{256} << 20;
  const auto get_thread_time = [] {
    timespec time = {};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  };
  const auto create_resident_file = [&] {
    common::FileDescriptor file = create_memory_file(kSize);
    EXPECT_EQ(::fallocate(file.get(), 0, 0, kSize), 0);
    return file;
  };
  const auto count_descriptors = [] {
    return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd"));
  };
  common::FileDescriptor reference = create_resident_file();
  auto start_time = get_thread_time();
  reference.reset();
  const auto free_duration = get_thread_time() - start_time;

  const auto initial_count = count_descriptors();
  vhost::GuestMemory memory;
  memory.add_region({0, kSize, 0, 0}, create_resident_file());
  start_time = get_thread_time();
  memory.clear_regions();
  EXPECT_LT(get_thread_time() - start_time, free_duration / 2);
  EXPECT_TRUE(wait_until(poller_, [&] { return count_descriptors() <= initial_count; }));
}

TEST_F(VhostFaultTest, IgnoresARingWhoseIndexJumpsAndLetsTheWorkerSleep) {
  guest_.get_queue(kTransmitQueue).available_header.index = TestGuest::kQueueSize + 1;
  EXPECT_THAT(receive_batch(*port_), IsEmpty());
  EXPECT_TRUE(port_->enable_notifications());
  EXPECT_EQ(get_counter(*port_, "corrupt_rings"), 1);
}

TEST_F(VhostFaultTest, DoesNotWriteToAReadOnlyReceiveBuffer) {
  const uint64_t address = guest_.allocate_buffer(2048);
  guest_.publish_chain(kReceiveQueue, {{address, 2048, 0, 0}});
  EXPECT_EQ(send_batch(*port_, {frame_}), 0);
  EXPECT_EQ(to_buffer({guest_.get_memory(address), 2048}), Buffer(2048));
  EXPECT_EQ(get_counter(*port_, "corrupt_rings"), 1);
}

TEST_F(VhostFaultTest, SurvivesTruncationOfTheMemoryFile) {
  guest_.transmit_frame(frame_);
  guest_.post_buffers(1);
  std::array<wire::Bytes, 1> frames;
  ASSERT_EQ(port_->receive(frames), 1);
  ASSERT_EQ(::ftruncate(guest_.get_memory_file(), 0), 0);
  EXPECT_EQ(to_buffer(frames[0]), Buffer(frame_.size()));
  port_->release();
  EXPECT_EQ(send_batch(*port_, {frame_}), 0);

  port_ = io::import_vhost_user_port(port_->export_device());
  start_port();
  EXPECT_EQ(port_->get_guest_state(), datapath::GuestState::kDetached);
  ASSERT_EQ(::ftruncate(guest_.get_memory_file(), TestGuest::kMemorySize), 0);
  guest_.attach_device(socket_path_);
  guest_.transmit_frame(frame_);
  EXPECT_THAT(receive_batch(*port_), ElementsAre(frame_));
}

TEST_F(VhostFaultTest, ABusErrorOutsideGuestMemoryIsStillFatal) {
  const common::FileDescriptor file = create_memory_file(0);
  const io::Mapping mapping = io::map_shared_file(file.get(), 4096);
  EXPECT_DEATH(*static_cast<volatile uint8_t*>(mapping.get()) = 1, "");
}

TEST_F(VhostFaultTest, DoesNotBlockOnASaturatedBlockingEventfd) {
  guest_.take_interrupt_count(kReceiveQueue);
  const int call = guest_.get_call(kReceiveQueue);
  ASSERT_EQ(::fcntl(call, F_SETFL, 0), 0);
  ASSERT_EQ(::eventfd_write(call, UINT64_MAX - 1), 0);
  expect_forwarding();
  expect_forwarding();
}

TEST_F(VhostFaultTest, DoesNotWriteToACallDescriptorThatIsAPipe) {
  std::array<int, 2> ends;
  ASSERT_EQ(::pipe2(ends.data(), O_NONBLOCK), 0);
  const common::FileDescriptor reader(ends[0]);
  const common::FileDescriptor writer(ends[1]);
  guest_.send_request(Request::kSetRingCall, get_object_bytes(uint64_t{kReceiveQueue}), {ends[1]});
  guest_.synchronize_backend();
  expect_forwarding();
  char byte = 0;
  EXPECT_EQ(::read(reader.get(), &byte, 1), -1);
}

TEST_F(VhostFaultTest, KeepsForwardingDuringAPartialMessage) {
  guest_.send_bytes(
      get_object_bytes(vhost::MessageHeader{Request::kSetFeatures, vhost::kFlagVersion, 8}));
  poller_.dispatch_events({});
  EXPECT_EQ(poller_.dispatch_events({}), 0);
  expect_forwarding();
}

TEST_F(VhostFaultTest, DisconnectsAFrontEndThatDoesNotReadReplies) {
  EXPECT_TRUE(wait_until(poller_, [&] {
    guest_.send_request(Request::kGetFeatures);
    return get_counter(*port_, "protocol_errors") == 1;
  }));
  expect_disconnection_and_recovery();
}

TEST_F(VhostFaultTest, DisconnectsOnInvalidRequests) {
  const common::FileDescriptor page = create_memory_file(4096);
  const common::FileDescriptor event(::eventfd(0, 0));
  const auto send_state = [&](Request request, uint32_t queue_index, uint32_t value) {
    guest_.send_request(request, get_object_bytes(vhost::RingState{queue_index, value}));
  };
  const auto send_header = [&](uint32_t flags, uint32_t size) {
    guest_.send_bytes(get_object_bytes(vhost::MessageHeader{Request::kSetOwner, flags, size}));
  };
  const std::vector<std::pair<const char*, std::function<void()>>> cases = {
      {"unknown request", [&] { guest_.send_request(Request{999}); }},
      {"wrong version", [&] { send_header(2, 0); }},
      {"oversize payload", [&] { send_header(vhost::kFlagVersion, UINT32_MAX); }},
      {"missing payload", [&] { guest_.send_request(Request::kSetFeatures); }},
      {"feature not offered", [&] { send_state(Request::kSetFeatures, 1, 0); }},
      {"third queue", [&] { send_state(Request::kSetRingSize, 2, 256); }},
      {"queue size 0", [&] { send_state(Request::kSetRingSize, 0, 0); }},
      {"queue size 100", [&] { send_state(Request::kSetRingSize, 0, 100); }},
      {"kick without descriptor", [&] { send_state(Request::kSetRingKick, 0, 0); }},
      {"kick is a file",
       [&] {
         guest_.send_request(Request::kSetRingKick, get_object_bytes(uint64_t{0}), {page.get()});
       }},
      {"nine descriptors",
       [&] { guest_.send_request(Request::kSetOwner, {}, std::vector<int>(9, event.get())); }},
      {"region without descriptor",
       [&] {
         send_region({0, 4096, 0, 0}, {});
       }},
      {"region exceeds its file",
       [&] {
         send_region({0, 4096, 0, 1}, {page.get()});
       }},
      {"region is an eventfd",
       [&] {
         send_region({0, 4096, 0, 0}, {event.get()});
       }},
      {"rings outside the new regions",
       [&] {
         send_region({0, 4096, 0, 0}, {page.get()});
       }},
  };
  for (const auto& [name, send_invalid_request] : cases) {
    SCOPED_TRACE(name);
    send_invalid_request();
    expect_disconnection_and_recovery();
  }
}

}  // namespace
}  // namespace overlay::testing
