add_module(metadata snapknn_net Boost::json protobuf::libprotobuf xxhash)
add_proto_sources(metadata)
