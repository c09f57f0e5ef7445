cedarline_add_test(call_test cedarline_call cedarline_relay cedarline_emulator)

# No simulated supernode replays an invite, so call_test must catch these.
file(GLOB patches CONFIGURE_DEPENDS mutants/*.patch)
foreach(patch IN LISTS patches)
  cedarline_add_mutant(call_test ${patch})
endforeach()
