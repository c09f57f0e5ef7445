# Debian's interpreter, which sees the python3-* packages.
PYTHON := /usr/bin/python3
PREFIX := /usr/local
JOBS := $(shell nproc)
CEDARLINE := build/release/bin/cedarline
CTEST := TMPDIR="$$(tools/select_test_directory.py)" \
  ctest --parallel $(JOBS) --output-on-failure --no-tests=error
UNIT_RESULTS := build/unit-test.xml
SIMULATION_RESULTS := build/simulation-test.xml
END_TO_END_RESULTS := build/end-to-end-test.xml
RESULTS := $(UNIT_RESULTS) $(SIMULATION_RESULTS) $(END_TO_END_RESULTS)
# These are CPU-bound and run in virtual time. They would delay tests with real-time deadlines.
SIMULATION_TESTS := tests/models \
  $(patsubst %,tests/e2e/test_%.py,hostile_schedules mutants run_batch scenario_keys simulate)

.PHONY: all demo install package bench test unit-test end-to-end-test audit sanitize fuzz lint format clean
.PHONY: simulation-test tidy packages test-packages configure test-programs
# Each recipe is parallel by itself, and two of them would share a build directory or apt's lock.
.NOTPARALLEL:
MAKEFLAGS += --no-print-directory

all: configure
	cmake --build build/release --target programs

demo: all
	$(CEDARLINE) storm scenarios/demo.toml --out build/demo

install: configure
	cmake --build build/release --target programs cedarline_shared cedarline_c_shared
	cmake --install build/release --prefix "$(PREFIX)"

package: configure
	cmake --build build/release --target programs cedarline_shared cedarline_c_shared
	rm -rf build/package
	cpack --config build/release/CPackConfig.cmake -B build/package

bench: configure
	@tools/install_packages.sh bench/packages.txt
	cmake --build build/release --target programs bench_load
	$(PYTHON) -m bench $(BENCH_OPTIONS)

test: test-programs
	@rm -f $(RESULTS)
	@$(MAKE) --keep-going unit-test simulation-test end-to-end-test; status=$$?; \
	  tools/count_tests.py $(RESULTS) && exit $$status

# Writeback of the build's output would delay the tests' reads of programs and libraries.
unit-test: test-programs
	sync --file-system build
	$(CTEST) --test-dir build/release --output-junit "$(CURDIR)/$(UNIT_RESULTS)"

simulation-test: test-programs
	cmake --build build/release --target mutants
	$(PYTHON) -m pytest --numprocesses $$(( ($(JOBS) + 1) / 2 )) $(SIMULATION_TESTS) \
	  --junitxml $(SIMULATION_RESULTS)

# An end-to-end test runs a whole network, so each gets four cores where the machine has them.
end-to-end-test: test-programs
	sync --file-system build
	$(PYTHON) -m pytest --numprocesses $$(( ($(JOBS) + 3) / 4 )) --dist loadfile \
	  $(addprefix --ignore=,$(SIMULATION_TESTS)) --junitxml $(END_TO_END_RESULTS)

audit: all test-packages
	rm -rf build/audit
	tools/run_audit.py --out build/audit

sanitize: test-packages
	cmake --preset sanitize
	cmake --build build/sanitize
	$(CTEST) --test-dir build/sanitize

fuzz: test-packages
	cmake --preset fuzz
	cmake --build build/fuzz --target fuzzers
	$(CTEST) --test-dir build/fuzz/tests/fuzz

lint: test-packages
	tools/lint.sh check

tidy: test-programs
	tools/lint.sh tidy

format: test-packages
	tools/lint.sh format

clean:
	rm -rf build

packages:
	@tools/install_packages.sh tools/packages.txt

test-packages: packages
	@tools/install_packages.sh tools/test-packages.txt

configure: packages
	@test -f build/release/build.ninja || cmake --preset release

test-programs: configure test-packages
	cmake --build build/release
