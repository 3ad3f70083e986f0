// A fixture whose test runs in a network namespace of its own.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>
#include <string>

#include "adopt/preconditions.h"
#include "common/system_error.h"

namespace overlay::adopt {

class PrivateNetworkTest : public ::testing::Test {
 protected:
  /// Declared first, so that the members below are created in the new namespace.
  const int unshare_result_ = common::check_system_call(unshare(CLONE_NEWNET), "unshare");
  Netlink netlink_;

  static void run_shell(const std::string& script) {
    ASSERT_EQ(std::system(("set -e\n" + script).c_str()), 0) << script;
  }

  std::vector<VxlanNetwork> read_networks() {
    return read_vxlan_networks(netlink_, netlink_.list_links());
  }
};

}  // namespace overlay::adopt
