// The verifier's work on the classifier differs a hundredfold between kernels, so
// test_debian_kernels.py also runs this program.
#include <gmock/gmock.h>

#include "bridge/steering.h"
#include "io/bpf/object.h"
#include "tests/adopt/private_network.h"

OVERLAY_EMBED_FILE(refused_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

using VerifierTest = adopt::PrivateNetworkTest;

TEST_F(VerifierTest, ClassifierNeedsAtMostHalfOfTheInstructionLimit) {
  const Steering steering =
      Steering::install_classifier(netlink_, {HookType::kClsact, 0xC0000201, 14789, kOwnerDaemon});
  for (const int program : {steering.get_ingress_program(), steering.get_egress_program()}) {
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    ASSERT_EQ(bpf_obj_get_info_by_fd(program, &info, &size), 0);
    std::cout << info.name << ": " << info.verified_insns << " verified instructions\n";
    EXPECT_GT(info.verified_insns, 0) << info.name;
    EXPECT_LE(info.verified_insns, 500'000) << info.name;
  }
}

TEST_F(VerifierTest, RefusalNamesTheProgramAndTheCause) {
  const auto load_object = [] {
    const io::bpf::Object object(
        {refused_object_begin, refused_object_end},
        [](const std::string&) { return common::FileDescriptor(); }, "load the example");
  };
  EXPECT_THAT(load_object,
              testing::ThrowsMessage<std::system_error>(testing::ContainsRegex(
                  "load the example: the verifier refuses reads_too_far with \"R[0-9] ")));
}

}  // namespace
}  // namespace overlay::bridge
