#pragma once

#include <cstdio>
#include <cstdlib>

/// Aborts, in every build type, when an invariant is broken. Never use it on input.
#define CEDARLINE_CHECK(condition)                                                       \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      std::fprintf(stderr, "%s:%d: check failed: %s\n", __FILE__, __LINE__, #condition); \
      std::abort();                                                                      \
    }                                                                                    \
  } while (false)
