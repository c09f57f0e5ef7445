cedarline_add_library(cedarline_base absl::flat_hash_map absl::flat_hash_set absl::btree
                      absl::inlined_vector absl::strings fmt::fmt tl::expected)
