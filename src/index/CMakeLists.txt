add_module(index snapknn_kernel Eigen3::Eigen)
