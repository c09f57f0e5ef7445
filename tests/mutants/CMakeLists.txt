# PROMISE/NAME.patch changes one source file so that it breaks that promise. mutant-bin/NAME is the
# program with the patched copy linked ahead of the libraries, so the original object is not used.
file(GLOB patches CONFIGURE_DEPENDS */*.patch)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${patches})
get_target_property(libraries cedarline LINK_LIBRARIES)
add_custom_target(mutants)
foreach(patch IN LISTS patches)
  cmake_path(GET patch STEM name)
  file(STRINGS ${patch} source REGEX "^--- a/")
  string(REPLACE "--- a" ${PROJECT_SOURCE_DIR} source ${source})
  add_custom_command(
    OUTPUT ${name}.cpp
    COMMAND patch --quiet --force --output=${name}.cpp ${source} ${patch}
    DEPENDS ${source} ${patch}
    VERBATIM)
  add_executable(${name} EXCLUDE_FROM_ALL ${name}.cpp $<TARGET_OBJECTS:cedarline>)
  set_target_properties(${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/mutant-bin)
  target_compile_options(${name} PRIVATE -w)
  target_link_libraries(${name} PRIVATE ${libraries} -s)
  add_dependencies(mutants ${name})
endforeach()
