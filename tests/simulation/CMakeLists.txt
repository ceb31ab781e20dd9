# These tests take longest, so CTest starts them first, also without the durations of an earlier run.
set(module_test_properties COST 1000)
add_module(simulation snapknn_node)
target_include_directories(snapknn_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(simulate main.cc)
target_link_libraries(simulate PRIVATE snapknn_simulation CLI11::CLI11)

add_test(NAME simulation_seeds COMMAND simulate --count 300 --required-probes
                                       ${CMAKE_CURRENT_SOURCE_DIR}/required_probes.txt)
# This seed found journal/fixes/erasure/erasure-slower-than-its-timeout.md. Any change of timing gives it another course.
add_test(NAME simulation_slow_erasure COMMAND simulate --seed 4391)
# Each process has its own addresses and hash seeds.
add_test(NAME simulation_replay COMMAND bash -c "diff <($0 --count 12) <($0 --count 12)" $<TARGET_FILE:simulate>)
set_tests_properties(simulation_seeds simulation_slow_erasure simulation_replay PROPERTIES ${module_test_properties})
