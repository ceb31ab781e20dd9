add_module(base absl::flat_hash_map absl::flat_hash_set absl::function_ref absl::strings Boost::headers
           spdlog::spdlog Threads::Threads)
