add_proto_sources(protocol)
