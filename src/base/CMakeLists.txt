add_module(base absl::flat_hash_map absl::flat_hash_set absl::function_ref absl::strings Boost::headers
           spdlog::spdlog Threads::Threads)
target_compile_options(snapknn_base PUBLIC -fno-math-errno)
if(SNAPKNN_SANITIZERS)
  # Recycled coroutine frames would hide a use after free.
  target_compile_definitions(snapknn_base PUBLIC BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING)
endif()
