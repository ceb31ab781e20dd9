# With the preset "fuzz", add_fuzzer makes <name>_fuzzer.cc a libFuzzer program and a short test with a fixed seed.
# For a longer run: build/fuzz/<name>_fuzzer NEW_CORPUS_DIRECTORY tests/fuzz/seeds/<name>
if(NOT SNAPKNN_SANITIZERS MATCHES "fuzzer-no-link")
  return()
endif()

add_custom_target(fuzzers)
function(add_fuzzer name library)
  add_executable(${name}_fuzzer ${name}_fuzzer.cc)
  target_link_libraries(${name}_fuzzer PRIVATE ${library})
  target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name}_fuzzer)
  file(GLOB seed_files CONFIGURE_DEPENDS seeds/${name}/*)
  list(JOIN seed_files "," seed_files)
  add_test(NAME ${name}_fuzzer COMMAND ${name}_fuzzer -seed=1 -runs=30000 -max_len=1024 -seed_inputs=${seed_files})
endfunction()

add_fuzzer(file snapknn_formats)
add_fuzzer(frame snapknn_net)
add_fuzzer(json snapknn_server)
add_fuzzer(label snapknn_formats)
add_fuzzer(resp snapknn_server)
add_fuzzer(segment snapknn_segments)
