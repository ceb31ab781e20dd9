add_module(cli snapknn_benchmarking snapknn_sizing snapknn_verify snapknn_launcher snapknn_metadata snapknn_net snapknn_node
           snapknn_server snapknn_row_store snapknn_client snapknn_protocol snapknn_join CLI11::CLI11
           tomlplusplus::tomlplusplus)

add_executable(snapknn main.cc)
target_link_libraries(snapknn PRIVATE snapknn_cli)
if(NOT SNAPKNN_SANITIZERS)
  target_link_libraries(snapknn PRIVATE jemalloc)
endif()
