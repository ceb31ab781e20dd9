add_module(simulation snapknn_node)
target_include_directories(snapknn_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE snapknn_simulation CLI11::CLI11)
