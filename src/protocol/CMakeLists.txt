add_module(protocol snapknn_kernel protobuf::libprotobuf xxhash)
file(GLOB proto_files CONFIGURE_DEPENDS *.proto)
set(generated_directory ${PROJECT_BINARY_DIR}/generated)
foreach(proto_file IN LISTS proto_files)
  cmake_path(GET proto_file STEM stem)
  list(APPEND generated_files ${generated_directory}/protocol/${stem}.pb.cc ${generated_directory}/protocol/${stem}.pb.h)
endforeach()
file(MAKE_DIRECTORY ${generated_directory})
add_custom_command(
  OUTPUT ${generated_files}
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${proto_files}
  DEPENDS ${proto_files})
target_sources(snapknn_protocol PRIVATE ${generated_files})
target_include_directories(snapknn_protocol SYSTEM PUBLIC ${generated_directory})
