add_module(join snapknn_backup snapknn_index)
