add_module(launcher snapknn_client snapknn_formats snapknn_metadata OpenSSL::Crypto)
