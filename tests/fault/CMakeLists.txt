# Written beside the snapknn binary, where tests/fault/shim.py looks for it.
add_library(fault_shim MODULE fault_shim.cc)
set_target_properties(fault_shim PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
# A sanitizer's runtime calls the intercepted functions before it is initialized.
target_compile_options(fault_shim PRIVATE -fno-sanitize=all)
target_link_options(fault_shim PRIVATE -fno-sanitize=all)
