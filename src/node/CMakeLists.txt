add_module(node snapknn_coordinator)
