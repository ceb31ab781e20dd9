add_module(net snapknn_base OpenSSL::SSL)
