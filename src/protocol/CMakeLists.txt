add_module(protocol snapknn_base Boost::json protobuf::libprotobuf xxhash)
add_proto_sources(protocol)
