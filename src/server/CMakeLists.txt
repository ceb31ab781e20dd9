add_module(server snapknn_net snapknn_protocol Boost::json OpenSSL::Crypto)
