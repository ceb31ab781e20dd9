add_module(sizing snapknn_coordinator snapknn_formats snapknn_workload Boost::json)
