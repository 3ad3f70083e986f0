#include "datapath/membership/address_owners.h"

#include <gtest/gtest.h>

#include <ctime>
#include <vector>

namespace overlay::datapath {
namespace {

TEST(AddressOwners, ANewAddressDoesNotCostAScanOfAllOthers) {
  AddressOwners owners;
  std::vector<AddressOwners::Owner> kept_owners;
  const std::clock_t start_time = std::clock();
  // This takes 30 ms of CPU time, and 5 billion steps with a scan for each.
  for (wire::MacAddress mac = 1; mac <= 100'000; ++mac) {
    kept_owners.push_back(owners.get_or_create({1, mac}));
  }
  EXPECT_LT(std::clock() - start_time, 5 * CLOCKS_PER_SEC);
  EXPECT_EQ(owners.get_or_create({1, 1}), kept_owners.front());
}

}  // namespace
}  // namespace overlay::datapath
