add_module(index snapknn_kernel snapknn_store absl::btree Eigen3::Eigen)
