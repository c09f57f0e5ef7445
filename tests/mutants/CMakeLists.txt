# PROMISE/NAME.patch makes the program break that promise.
file(GLOB patches CONFIGURE_DEPENDS */*.patch)
add_custom_target(mutants)
foreach(patch IN LISTS patches)
  cedarline_add_mutant(cedarline-harness ${patch})
endforeach()
