add_module(import snapknn_client snapknn_formats absl::time xxhash)
