add_module(row_store snapknn_base xxhash)
