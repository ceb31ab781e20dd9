# With CMAKE_UNITY_BUILD, eight files share a translation unit. So file-local names must be unique within a module,
# and each test file has a namespace named after the file.

# add_module_tests(<name> <library>) builds the *_test.cc below the current directory as the executable <name>_test.
function(add_module_tests name library)
  file(GLOB_RECURSE test_sources CONFIGURE_DEPENDS *_test.cc)
  if(test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE ${library} GTest::gmock GTest::gtest_main rapidcheck)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}_test. NO_PRETTY_VALUES DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 120 PROPERTIES TIMEOUT 1800 ${module_test_properties})
  endif()
endfunction()

# add_module(<name> <dependency>...) builds the current directory and its subdirectories:
#   *.cc            the static library snapknn_<name>, without main.cc
#   *_test.cc       the executable <name>_test, whose cases CTest runs as separate processes
#   *_benchmark.cc  the executable <name>_benchmark
function(add_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  file(GLOB_RECURSE benchmark_sources CONFIGURE_DEPENDS *_benchmark.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_benchmark|/main)\\.cc$")

  add_library(snapknn_${name} STATIC ${sources})
  target_include_directories(snapknn_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(snapknn_${name} PUBLIC ${ARGN})

  add_module_tests(${name} snapknn_${name})
  if(benchmark_sources)
    add_executable(${name}_benchmark ${benchmark_sources})
    target_link_libraries(${name}_benchmark PRIVATE snapknn_${name} benchmark::benchmark_main)
    set_target_properties(${name}_benchmark PROPERTIES UNITY_BUILD OFF)
  endif()
endfunction()

# Generates the headers that clang-tidy needs, and compiles nothing.
add_custom_target(generated_sources)

# add_proto_sources(<name>) compiles the *.proto below the current directory into the library of add_module(<name>).
function(add_proto_sources name)
  file(GLOB_RECURSE proto_files CONFIGURE_DEPENDS *.proto)
  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  foreach(proto_file IN LISTS proto_files)
    cmake_path(RELATIVE_PATH proto_file BASE_DIRECTORY ${PROJECT_SOURCE_DIR}/src OUTPUT_VARIABLE stem)
    cmake_path(REMOVE_EXTENSION stem)
    list(APPEND generated_files ${generated_directory}/${stem}.pb.cc ${generated_directory}/${stem}.pb.h)
  endforeach()
  file(MAKE_DIRECTORY ${generated_directory})
  add_custom_command(
    OUTPUT ${generated_files}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${proto_files}
    DEPENDS ${proto_files})
  add_custom_target(${name}_generated_sources DEPENDS ${generated_files})
  add_dependencies(generated_sources ${name}_generated_sources)
  add_dependencies(snapknn_${name} ${name}_generated_sources)
  target_sources(snapknn_${name} PRIVATE ${generated_files})
  set_source_files_properties(${generated_files} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  target_include_directories(snapknn_${name} SYSTEM PUBLIC ${generated_directory})
endfunction()
