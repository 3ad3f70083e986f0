#include "common/address.h"

#include <gtest/gtest.h>

namespace overlay::common {
namespace {

TEST(AddressTest, UsualMacSpellingsGiveOneValue) {
  for (const char* text : {"02:00:5e:10:00:0a", "2:0:5e:10:0:a", "02-00-5E-10-00-0A",
                           "0200.5e10.000a", "0200-5e10-000a", "02005E10000a"}) {
    EXPECT_EQ(parse_mac(text), 0x02005e10000a) << text;
  }
  EXPECT_EQ(format_mac(0x02005e10000a), "02:00:5e:10:00:0a");
}

TEST(AddressTest, MalformedMacsAreRefused) {
  for (const char* text : {"", "02:00:5e:10:00", "02:00:5e:10:00:0a:01", "02:00-5e:10:00:0a",
                           "02:00:5e:10::0a", "02:00:5e:10:00:100", "200.5e10.a", "02005e10000",
                           "02:00:5e:10:00:0g", "02:00:5e:10:00:+a"}) {
    EXPECT_EQ(parse_mac(text), std::nullopt) << text;
  }
}

TEST(AddressTest, Ipv4IsDottedDecimalInHostOrder) {
  EXPECT_EQ(parse_ipv4("192.0.2.1"), 0xC0000201);
  EXPECT_EQ(format_ipv4(0xC0000201), "192.0.2.1");
  for (const char* text : {"", "192.0.2", "192.0.2.256", "192.0.2.010", "192.0.2.1/24"}) {
    EXPECT_EQ(parse_ipv4(text), std::nullopt) << text;
  }
}

TEST(AddressTest, EndpointNeedsHostAndPort) {
  EXPECT_EQ(parse_endpoint("[::1]:7400").value().host, "::1");
  EXPECT_EQ(parse_endpoint("example.test:7400").value().port, 7400);
  for (const char* text : {"host", ":7400", "host:", "host:65536", "::1:7400"}) {
    EXPECT_FALSE(parse_endpoint(text)) << text;
  }
  EXPECT_TRUE(is_loopback({"127.3.0.1", 1}));
  EXPECT_FALSE(is_loopback({"127.example.test", 1}));
}

}  // namespace
}  // namespace overlay::common
