add_module(protocol snapknn_kernel protobuf::libprotobuf xxhash)
add_proto_sources(protocol)
