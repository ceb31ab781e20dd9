add_module(backup snapknn_import)
