add_module(formats snapknn_base Boost::json)
