add_module(workload snapknn_base Eigen3::Eigen)
