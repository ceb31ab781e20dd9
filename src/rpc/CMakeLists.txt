add_module(rpc snapknn_protocol)
