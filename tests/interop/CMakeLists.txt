include(lab_tests.cmake)
add_lab_tests(interop test_linux_tcp.py)
add_lab_tests(interop test_qemu.py)
add_lab_tests(interop test_wire_format.py)
