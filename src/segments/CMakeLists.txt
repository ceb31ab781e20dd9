add_module(segments snapknn_rpc absl::btree xxhash)
