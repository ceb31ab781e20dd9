add_module(verify snapknn_client)
