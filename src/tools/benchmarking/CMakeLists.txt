add_module(benchmarking snapknn_formats snapknn_verify snapknn_workload Boost::json)
