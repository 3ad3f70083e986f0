#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "inventory/edit.h"
#include "inventory/inventory_file.h"

namespace overlay::inventory {

inline constexpr const char* kSampleInventory = R"(
host = [
  { name = "a", address = "192.0.2.1" },
  { name = "b", address = "192.0.2.2" },
  { name = "c", address = "192.0.2.3" },
]
network = [{ name = "red", vni = 1 }, { name = "blue", vni = 2 }]
vm = [
  { name = "r1", network = "red", host = "a", mac = "020000000001", port = "tap", interface = "t0" },
  { name = "r2", network = "red", host = "b", mac = "020000000002" },
  { name = "b1", network = "blue", host = "c", mac = "020000000001", port = "tap", interface = "t0" },
]
)";

/// Starts with kSampleInventory.
class InventoryFixture : public testing::Test {
 protected:
  InventoryFixture() { replace_inventory(kSampleInventory); }

  void apply_edit(const schema::InventoryEdit& edit) {
    inventory_.apply_change(plan_change(inventory_, edit, inventory_.get_revision() + 1),
                            dirty_keys_);
  }

  /// `text` is an InventoryEdit in protobuf's text format.
  void apply_edit(const std::string& text) {
    schema::InventoryEdit edit;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &edit));
    apply_edit(edit);
  }

  void replace_inventory(std::string_view text) {
    schema::InventoryEdit edit;
    *edit.mutable_replace() = parse_inventory(text, "sample.toml").spec;
    apply_edit(edit);
  }

  Inventory inventory_;
  DirtyKeys dirty_keys_;
};

}  // namespace overlay::inventory
