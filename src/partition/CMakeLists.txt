add_module(partition snapknn_index Eigen3::Eigen)
target_link_libraries(partition_test PRIVATE snapknn_workload)
