# Each codec is its own library, so that a build can leave a format out.
add_library(overlay_vxlan STATIC vxlan.cc)
add_library(overlay_geneve STATIC geneve.cc)

overlay_add_proto(overlay_move_messages FILES move_messages.proto)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/(vxlan|geneve)\\.cc$")
add_library(overlay_wire STATIC ${sources})
target_link_libraries(overlay_wire PUBLIC PkgConfig::sodium)
