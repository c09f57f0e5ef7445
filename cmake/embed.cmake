include_guard()

# Makes the text file `source` available to C++ as a string literal: #include "embedded/NAME.inc".
function(cedarline_embed_text source)
  cmake_path(GET source FILENAME name)
  file(READ ${source} content)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/embedded/${name}.inc
       CONTENT "R\"embedded(@content@)embedded\"\n" @ONLY)
endfunction()
