add_module(bench snapknn_formats snapknn_verify snapknn_workload Boost::json)
