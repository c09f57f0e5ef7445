cedarline_add_library(cedarline_heap absl::config)
