# Each codec is its own library, so that a build can leave a format out.
foreach(format ${OVERLAY_FORMATS})
  add_library(overlay_${format} STATIC ${format}.cc)
endforeach()

overlay_add_proto(overlay_move_messages FILES move_messages.proto)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(JOIN OVERLAY_FORMATS "|" format_pattern)
list(FILTER sources EXCLUDE REGEX "/(${format_pattern})\\.cc$")
add_library(overlay_wire STATIC ${sources})
target_link_libraries(overlay_wire PUBLIC PkgConfig::sodium)
