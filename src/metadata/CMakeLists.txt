add_module(metadata snapknn_net Boost::json protobuf::libprotobuf)
add_proto_sources(metadata)
