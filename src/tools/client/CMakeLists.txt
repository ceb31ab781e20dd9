add_module(client snapknn_net snapknn_protocol Boost::json)
