pkg_check_modules(audio REQUIRED IMPORTED_TARGET GLOBAL opus samplerate)
# Only their headers are used: see loaded_library.hpp.
pkg_check_modules(loaded_audio REQUIRED alsa sndfile)
# Debian 13 has version 1, and Debian 12 version 0.3.
pkg_search_module(webrtc REQUIRED IMPORTED_TARGET GLOBAL webrtc-audio-processing-1
                  webrtc-audio-processing)
cedarline_add_library(cedarline_audio cedarline_runtime PkgConfig::audio)
target_link_libraries(cedarline_audio PRIVATE PkgConfig::webrtc)
