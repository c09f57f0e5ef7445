add_library(test_checks OBJECT oversized_payload_check.cpp)
target_include_directories(test_checks PRIVATE ${PROJECT_SOURCE_DIR}/src)
