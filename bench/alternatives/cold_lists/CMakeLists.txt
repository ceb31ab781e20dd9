add_executable(compare_cold_lists compare_cold_lists.cc split_lists.cc whole_lists.cc)
target_link_libraries(compare_cold_lists PRIVATE snapknn_engine CLI11::CLI11 jemalloc)
