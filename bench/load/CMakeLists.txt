find_package(OpenSSL REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(bench_load ${sources})
target_link_libraries(bench_load PRIVATE CLI11::CLI11 OpenSSL::SSL cedarline_config cedarline_load
                                         cedarline_peer)
