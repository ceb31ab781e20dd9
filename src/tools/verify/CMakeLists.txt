add_module(verify snapknn_import)
