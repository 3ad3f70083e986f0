#include "bridge/fast_path/receive_map_access.h"

#include "bridge/bpf_map.h"

namespace overlay::bridge {
namespace {

template <typename Key, typename Value>
class KernelMap final : public datapath::ClassifierMap<Key, Value> {
 public:
  KernelMap(int program, std::string_view name) : map_(program, name) {}

  std::map<Key, Value> list_entries() const override { return map_.list_entries(); }
  std::optional<Value> find_entry(const Key& key) const override { return map_.find_entry(key); }
  bool set_entry(const Key& key, const Value& value) override {
    const bool is_set = map_.try_set_entry(key, value);
    if (!is_set) {
      map_.remove_entry(key);
    }
    return is_set;
  }
  void remove_entry(const Key& key) override { map_.remove_entry(key); }

 private:
  HashMap<Key, Value> map_;
};

}  // namespace

uint32_t find_receive_map_id(int ingress_program) {
  const common::FileDescriptor map = find_map(ingress_program, "receive_map");
  return map ? get_map_id(map.get()) : 0;
}

std::shared_ptr<datapath::ReceiveMaps> open_receive_maps(int ingress_program) {
  using namespace datapath;
  auto maps = std::make_shared<ReceiveMaps>(
      std::static_pointer_cast<ReceiveTables>(
          map_array(ingress_program, "receive_map", sizeof(ReceiveTables))),
      std::make_unique<KernelMap<EndpointKey, ReceiveSource>>(ingress_program, "source_map"),
      std::make_unique<KernelMap<EndpointKey, ReceiveDestination>>(ingress_program, "local_vm_map"),
      std::make_unique<KernelMap<DeliveryKey, PathDeliveries>>(ingress_program, "delivery_map"));
  maps->id = find_receive_map_id(ingress_program);
  return maps;
}

std::shared_ptr<datapath::ReceiptRings> map_receipt_rings(int ingress_program) {
  return std::static_pointer_cast<datapath::ReceiptRings>(
      map_array(ingress_program, "receipt_map", sizeof(datapath::ReceiptRings)));
}

}  // namespace overlay::bridge
