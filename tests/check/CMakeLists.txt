overlay_add_test(check_test
  SOURCES containment_test.cc ecn_test.cc metrics_test.cc promise_test.cc simulated_run.cc stage_test.cc
  LIBRARIES overlay_check overlay_traffic overlay_wire)
