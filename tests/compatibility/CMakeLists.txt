add_executable(compatibility_test wire_format_test.cc wire_samples.cc)
target_include_directories(compatibility_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(compatibility_test PRIVATE SNAPKNN_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
# The test finds each schema by its file's name, so the linker must keep all of them.
target_link_libraries(compatibility_test PRIVATE $<TARGET_OBJECTS:snapknn_protocol> $<TARGET_OBJECTS:snapknn_metadata>
                                                 snapknn_node snapknn_metadata GTest::gmock GTest::gtest_main)
add_test(NAME compatibility_test.WireFormat COMMAND compatibility_test)

# The linker takes GetCurrentRelease from next_release.cc, and therefore skips src/protocol/release.cc.
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/protocol/release.cc TARGET_DIRECTORY snapknn_protocol
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_executable(snapknn_next ${PROJECT_SOURCE_DIR}/src/cli/main.cc next_release.cc)
target_link_libraries(snapknn_next PRIVATE $<TARGET_PROPERTY:snapknn,LINK_LIBRARIES>)
