find_package(prometheus-cpp REQUIRED)
add_module(server snapknn_net snapknn_protocol Boost::json OpenSSL::Crypto prometheus-cpp::core)

# Each asset becomes a string literal that http_routes.cc includes.
foreach(asset IN ITEMS dashboard.html openapi.json)
  file(READ http/${asset} contents)
  file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/${asset}.inc CONTENT "R\"asset(@contents@)asset\"" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS http/${asset})
endforeach()
target_include_directories(snapknn_server PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
