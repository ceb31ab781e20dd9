add_executable(compare_removals compare_removals.cc local_exchange.cc removal_designs.cc)
target_link_libraries(compare_removals PRIVATE snapknn_engine CLI11::CLI11 jemalloc)
