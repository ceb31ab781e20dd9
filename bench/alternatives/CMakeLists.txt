# Each subdirectory holds a design that was measured and not adopted; journal/ has the results.
file(GLOB alternative_files CONFIGURE_DEPENDS */CMakeLists.txt)
foreach(alternative_file IN LISTS alternative_files)
  cmake_path(GET alternative_file PARENT_PATH alternative_directory)
  add_subdirectory(${alternative_directory})
endforeach()
