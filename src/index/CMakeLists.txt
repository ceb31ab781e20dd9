add_module(index snapknn_kernel snapknn_row_store absl::btree Eigen3::Eigen)
