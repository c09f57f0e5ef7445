include(${PROJECT_SOURCE_DIR}/cmake/embed.cmake)

cedarline_embed_text(${PROJECT_SOURCE_DIR}/scenarios/patch-morning.toml)
cedarline_add_library(cedarline_scenario cedarline_config)
