cedarline_add_library(cedarline_runtime cedarline_overlay absl::cleanup Threads::Threads)
