// ALSA and libsndfile with its codecs would add 1 MB to the resident size of every client, so they
// are loaded when a device or a file is opened (journal/decisions/client-memory.md).
#pragma once

#include <dlfcn.h>

#include <stdexcept>

namespace cedarline::audio {

/// The base of a table of a shared library's functions. The library is never unloaded.
class LoadedLibrary {
 protected:
  /// Throws std::runtime_error, as get_symbol does.
  explicit LoadedLibrary(const char* soname) : handle_(check_result(dlopen(soname, RTLD_NOW))) {}

  void* get_symbol(const char* name) const { return check_result(dlsym(handle_, name)); }

 private:
  static void* check_result(void* result) {
    if (result == nullptr) {
      throw std::runtime_error(dlerror());
    }
    return result;
  }

  void* handle_;
};

/// Declares a member of such a table, which hides the header's function `name`.
// NOLINTBEGIN(bugprone-macro-parentheses): `name` is a declarator.
#define CEDARLINE_LOAD_FUNCTION(name) \
  decltype(&::name) name = reinterpret_cast<decltype(&::name)>(get_symbol(#name))
// NOLINTEND(bugprone-macro-parentheses)

}  // namespace cedarline::audio
