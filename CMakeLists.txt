cmake_minimum_required(VERSION 3.25)
project(snapknn VERSION 0.8.0 LANGUAGES CXX)

set(SNAPKNN_SANITIZERS "" CACHE STRING "Value of -fsanitize=; empty for none")
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_EXTENSIONS OFF)
# -gdwarf-4 implies -g, so -gline-tables-only must follow it.
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -DNDEBUG -gdwarf-4 -gline-tables-only")
set(CMAKE_CXX_FLAGS_DEBUG "-g -gdwarf-4 -D_GLIBCXX_ASSERTIONS -Wno-pass-failed")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# The canonical score forbids fused multiply-add.
add_compile_options(-Wall -Wextra -Wthread-safety -Werror -Wno-missing-field-initializers -ffp-contract=off)
# libstdc++ 12 calls its own deprecated functions in std::stable_partition and std::stable_sort.
add_compile_options(-Wno-deprecated-declarations)
# __FILE__ is relative, so checkouts in different directories share the compiler cache.
add_compile_options(-fmacro-prefix-map=${PROJECT_SOURCE_DIR}/=)
add_link_options(-fuse-ld=mold)
if(SNAPKNN_SANITIZERS)
  add_compile_options(-O1 -fsanitize=${SNAPKNN_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_compile_options(-Wno-pass-failed)  # Instrumented loops cannot be vectorized.
  add_link_options(-fsanitize=${SNAPKNN_SANITIZERS})
endif()
if(CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  # Comparisons and hashes of text must agree with those of x86-64 nodes.
  add_compile_options(-fsigned-char)
endif()
# The clones are for x86-64, and their resolver crashes if it runs before the thread sanitizer has started.
if(SNAPKNN_SANITIZERS MATCHES thread OR CMAKE_SYSTEM_PROCESSOR STREQUAL aarch64)
  add_compile_options("-Dtarget_clones(...)=noinline")
endif()

find_package(absl REQUIRED)
find_package(benchmark REQUIRED)
find_package(Boost 1.81 REQUIRED COMPONENTS json)
find_package(CLI11 REQUIRED)
find_package(Eigen3 REQUIRED)
find_package(GTest REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)

enable_testing()
include(GoogleTest)
include(cmake/modules.cmake)

file(GLOB module_files CONFIGURE_DEPENDS src/*/CMakeLists.txt src/tools/*/CMakeLists.txt
     tests/*/CMakeLists.txt bench/*/CMakeLists.txt)
foreach(module_file IN LISTS module_files)
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()
