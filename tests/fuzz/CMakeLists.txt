include(fuzzer.cmake)

overlay_add_fuzzer(codec_fuzzer SOURCES codec_fuzzer.cc LIBRARIES overlay_vxlan overlay_geneve)
overlay_add_fuzzer(inner_frame_fuzzer SOURCES inner_frame_fuzzer.cc LIBRARIES overlay_wire)
