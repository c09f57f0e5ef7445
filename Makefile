# Debian's interpreter, which sees the python3-* packages.
PYTHON := /usr/bin/python3
JOBS := $(shell nproc)
CEDARLINE := build/release/bin/cedarline

.PHONY: all demo package bench test unit-test end-to-end-test audit sanitize fuzz lint format clean
.PHONY: packages test-packages configure test-programs

all: configure
	cmake --build build/release --target cedarline

demo: all
	$(CEDARLINE) storm scenarios/demo.toml --out build/demo

package: configure
	cmake --build build/release --target cedarline cedarline_shared
	rm -rf build/package
	cpack --config build/release/CPackConfig.cmake -B build/package

test: unit-test end-to-end-test

unit-test: test-programs
	ctest --test-dir build/release --parallel $(JOBS) --output-on-failure --no-tests=error

# An end-to-end test runs a whole network, so each gets four cores where the machine has them.
end-to-end-test: test-programs
	cmake --build build/release --target mutants
	$(PYTHON) -m pytest --numprocesses $$(( ($(JOBS) + 3) / 4 ))

audit: all test-packages
	rm -rf build/audit
	tools/run_audit.py --out build/audit

sanitize: test-packages
	cmake --preset sanitize
	cmake --build build/sanitize
	ctest --test-dir build/sanitize --parallel $(JOBS) --output-on-failure --no-tests=error

fuzz: test-packages
	cmake --preset fuzz
	cmake --build build/fuzz --target fuzzers
	ctest --test-dir build/fuzz/tests/fuzz --parallel $(JOBS) --output-on-failure --no-tests=error

lint: test-programs
	tools/lint.sh

format: test-packages
	git ls-files '*.cpp' '*.hpp' | xargs clang-format-19 -i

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
