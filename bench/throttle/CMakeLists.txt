add_library(bench_throttle MODULE throttle.cpp)
target_link_libraries(bench_throttle PRIVATE ${CMAKE_DL_LIBS})
