add_module(store snapknn_base xxhash)
