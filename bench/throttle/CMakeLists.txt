add_library(bench_throttle MODULE throttle.cpp)
target_link_libraries(bench_throttle PRIVATE ${CMAKE_DL_LIBS})

add_library(bench_default_buffers MODULE default_buffers.cpp)
target_link_libraries(bench_default_buffers PRIVATE ${CMAKE_DL_LIBS})
