add_module(net snapknn_base absl::node_hash_map OpenSSL::SSL)
