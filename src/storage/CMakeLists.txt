add_module(storage snapknn_rpc absl::btree xxhash)
