add_library(overlay_virtio STATIC front_end.cc net_driver.cc)
target_link_libraries(overlay_virtio PUBLIC overlay_common)
