add_module(benchmarking snapknn_transfer snapknn_verify snapknn_workload Boost::json)
