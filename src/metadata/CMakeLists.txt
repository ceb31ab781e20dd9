add_module(metadata snapknn_net snapknn_protocol Boost::json protobuf::libprotobuf xxhash)
add_proto_sources(metadata)
