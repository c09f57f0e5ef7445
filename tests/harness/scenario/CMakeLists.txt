cedarline_add_test(scenario_test cedarline_scenario)
target_compile_definitions(scenario_test
                           PRIVATE SCENARIO_DIRECTORY="${PROJECT_SOURCE_DIR}/scenarios")
