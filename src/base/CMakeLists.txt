add_module(base absl::flat_hash_map absl::flat_hash_set absl::function_ref absl::strings Boost::headers
           spdlog::spdlog Threads::Threads)
if(SNAPKNN_SANITIZERS)
  # Recycled coroutine frames would hide a use after free.
  target_compile_definitions(snapknn_base PUBLIC BOOST_ASIO_DISABLE_AWAITABLE_FRAME_RECYCLING)
endif()
