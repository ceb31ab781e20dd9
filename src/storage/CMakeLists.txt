add_module(storage snapknn_rpc xxhash)
