cedarline_add_library(cedarline_telemetry cedarline_session)
target_compile_definitions(
  cedarline_telemetry
  PRIVATE CEDARLINE_VERSION_MAJOR=${PROJECT_VERSION_MAJOR}
          CEDARLINE_VERSION_MINOR=${PROJECT_VERSION_MINOR}
          CEDARLINE_VERSION_PATCH=${PROJECT_VERSION_PATCH})
