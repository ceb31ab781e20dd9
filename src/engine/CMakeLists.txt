add_module(engine snapknn_storage snapknn_partition snapknn_store absl::btree)
