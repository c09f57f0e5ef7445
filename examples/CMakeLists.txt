# A project of its own, which builds against the installed library.
cmake_minimum_required(VERSION 3.25)
project(cedarline_examples LANGUAGES CXX)

find_package(cedarline 0.2 REQUIRED)

add_executable(echo_service echo_service.cpp)
target_link_libraries(echo_service PRIVATE cedarline::cedarline)
