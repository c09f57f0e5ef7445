cedarline_add_library(cedarline_config cedarline_runtime absl::time tomlplusplus::tomlplusplus)
