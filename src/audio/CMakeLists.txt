pkg_check_modules(audio REQUIRED IMPORTED_TARGET GLOBAL alsa opus samplerate sndfile)
cedarline_add_library(cedarline_audio cedarline_runtime PkgConfig::audio)
