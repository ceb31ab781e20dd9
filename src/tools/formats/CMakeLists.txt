find_package(Boost 1.81 REQUIRED COMPONENTS iostreams)
find_package(simdjson REQUIRED)
add_module(formats snapknn_protocol absl::time Boost::iostreams simdjson::simdjson zstd)

# Each script becomes a string literal, so that the binary needs no other file of the project.
foreach(script IN ITEMS encode_columns.py expire_fields.py read_parquet.py write_parquet.py)
  file(READ ${script} contents)
  file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/${script}.inc CONTENT "R\"script(@contents@)script\"" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${script})
endforeach()
target_include_directories(snapknn_formats PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
