add_module(coordinator snapknn_engine snapknn_metadata)
# The benchmark measures allocations, so it uses the server's allocator.
if(NOT SNAPKNN_SANITIZERS)
  target_link_libraries(coordinator_benchmark PRIVATE jemalloc)
endif()
