add_module(kernel snapknn_base)
