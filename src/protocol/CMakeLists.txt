add_module(protocol snapknn_base protobuf::libprotobuf xxhash)
add_proto_sources(protocol)
