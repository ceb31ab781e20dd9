add_module(partition snapknn_index)
