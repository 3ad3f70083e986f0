overlay_add_proto(overlay_etcd_api GRPC FILES etcd.proto)

add_library(overlay_store STATIC change_log.cc ephemeral_store.cc etcd_client.cc etcd_watcher.cc)
target_link_libraries(overlay_store PUBLIC
  overlay_common overlay_etcd_api overlay_store_schema absl::random_random)
