add_library(partition_bench STATIC data_set.cc plan_evaluation.cc)
target_include_directories(partition_bench PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(partition_bench PUBLIC snapknn_formats snapknn_partition snapknn_workload CLI11::CLI11)

foreach(tool calibrate_workload evaluate_plans)
  add_executable(${tool} ${tool}.cc)
  target_link_libraries(${tool} PRIVATE partition_bench)
endforeach()
