add_module(engine snapknn_segments snapknn_partition snapknn_row_store absl::btree)
