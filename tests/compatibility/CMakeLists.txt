# The linker takes GetCurrentRelease from next_release.cc, and therefore skips src/protocol/release.cc.
set_source_files_properties(${PROJECT_SOURCE_DIR}/src/protocol/release.cc TARGET_DIRECTORY snapknn_protocol
                            PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_executable(snapknn_next ${PROJECT_SOURCE_DIR}/src/cli/main.cc next_release.cc)
target_link_libraries(snapknn_next PRIVATE $<TARGET_PROPERTY:snapknn,LINK_LIBRARIES>)
