add_module(node snapknn_coordinator)
target_compile_definitions(snapknn_node PUBLIC SNAPKNN_VERSION="${PROJECT_VERSION}")
