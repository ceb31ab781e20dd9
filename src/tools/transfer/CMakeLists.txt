add_module(transfer snapknn_client snapknn_formats absl::time xxhash)
