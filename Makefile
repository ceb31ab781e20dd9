# Every target installs the Debian 12 or 13 packages that it needs. `make help` lists the targets.
SHELL := /bin/bash
.SHELLFLAGS := -eu -o pipefail -c
.DEFAULT_GOAL := build
.NOTPARALLEL:

JOBS ?= $(shell nproc)
BUILD_JOBS ?= $(JOBS)
count_workers = $(shell echo $$(( $(JOBS) < 2 * $(1) ? 2 : $(JOBS) / $(1) )))
# A test and its cluster use half a core on average, so one pytest worker runs per two cores.
TEST_JOBS ?= $(call count_workers,2)
# Slow tests, the whole fault matrix and sanitized nodes get four cores per worker.
LARGE_TEST_JOBS ?= $(call count_workers,4)
# These tests load the machine, so they do not run beside the fault scenarios, which bound delays.
LOAD_TEST_DIRECTORIES := tests/regression tests/known_issues
# Debian's interpreter, which sees Debian's Python packages.
PYTHON := /usr/bin/python3
# The cache holds the durations by which tests/support/scheduling.py orders the tests. All checkouts share it.
PARALLEL_PYTEST = -m pytest --numprocesses $(TEST_JOBS) -o cache_dir=$(or $(XDG_CACHE_HOME),$(HOME)/.cache)/snapknn/pytest
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error
REPORT_PREFIX := $(CURDIR)/build/sanitizer-report
FIRST_SEED ?= 0
SEED_COUNT ?= 10000
SANITIZERS ?= asan tsan
SANITIZED_TESTS ?= tests/integration/test_{exactness,lookups,restarts,storms}.py tests/fault/test_faults.py \
  tests/tools/test_{backup,deployment,limits,operations}.py tests/server tests/metadata
# A pytest -k expression that selects scenarios of the fault matrix. Empty: all.
SCENARIOS ?=
# `make check` covers the changes since the merge base with this commit.
BASE ?= main
# The commit of the previous minor release, for `make test-upgrade`. Empty: a stand-in for the next release is used.
PREVIOUS ?=
ARM64_TESTS ?= kernel_test index_test row_store_test partition_test formats_test
RUFF ?= build/conda/bin/ruff
WITH_CONDA := PATH="$(CURDIR)/build/conda/bin:$$PATH"

# Checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true

list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_FILES = $(call list_files,'*.cc' '*.h')
TYPED_PYTHON_FILES = $(call list_files,'*.py' ':!:tests/*' ':!:*/tests/*')
SHELL_FILES = $(shell git grep --untracked -lE '^.!/bin/(ba)?sh')
CHANGED_FILES = $(shell git diff --name-only --no-renames --merge-base $(BASE); git ls-files --others --exclude-standard)
MODULE_DIRECTORIES = $(patsubst %/CMakeLists.txt,%,$(call list_files,'*/CMakeLists.txt'))
list_modules = $(notdir $(foreach directory,$(MODULE_DIRECTORIES),$(if $(filter $(directory)/%,$(1)),$(directory))))
CHANGED_MODULES = $(filter $(call list_modules,$(call list_files,'*_test.cc')),$(call list_modules,$(CHANGED_FILES)))
CHANGED_PYTHON_TESTS = $(filter $(call list_files,'*/test_*.py'),$(CHANGED_FILES))
TIDY_FILES ?= $(CXX_FILES)

.PHONY: help dependencies build demo package test test-clients simulate sanitize sanitize-cluster fuzz
.PHONY: test-regression test-slow test-debug test-planted-bugs test-faults test-upgrade test-etcd-upgrade test-arm64
.PHONY: lint format clean build-tools sanitizer-tools lint-tools client-tools check tidy test-unit
.PHONY: build-release build-debug build-asan build-tsan build-fuzz test-asan test-tsan test-debug-simulation test-debug-cluster

help: ## List the targets
	@sed -nE 's/^([a-z-]+):.*## (.*)/\1\t\2/p' Makefile | expand -t 18

dependencies: ## Install the missing packages that building, running and testing need
	@tools/install-packages build run package test

build-tools:
	@tools/install-packages build run

sanitizer-tools: build-tools
	@tools/install-packages sanitizer

build/release/build.ninja build/debug/build.ninja build/tidy/build.ninja: build/%/build.ninja: CMakePresets.json | build-tools
	cmake --preset $*

build/%/build.ninja: CMakePresets.json | sanitizer-tools
	cmake --preset $*

build: build/release/build.ninja ## Build build/release/snapknn
	cmake --build build/release --parallel $(BUILD_JOBS) --target snapknn

build-release build-asan build-tsan: build-%: build/%/build.ninja
	cmake --build build/$* --parallel $(BUILD_JOBS)

build-debug: build/debug/build.ninja
	cmake --build build/debug --parallel $(BUILD_JOBS) --target simulate snapknn

build-fuzz: build/fuzz/build.ninja
	cmake --build build/fuzz --parallel $(BUILD_JOBS) --target fuzzers

demo: build ## Start a local cluster, load data, stream changes, verify the lists and stop
	SNAPKNN_BINARY=build/release/snapknn PYTHONPATH=clients/python/src $(PYTHON) examples/demo.py

package: build ## Build a .deb and a wheel in build/
	@tools/install-packages package
	packaging/build-deb build/release/snapknn build
	packaging/build-wheel build

check: TIDY_FILES = $(CHANGED_FILES) $(patsubst %.h,%.cc,$(filter %.h,$(CHANGED_FILES)))
check: dependencies lint build ## Lint and test the modules and Python test files that differ from BASE (default: main)
	git --no-pager diff --stat --merge-base $(BASE)
	cmake --build build/release --parallel $(BUILD_JOBS) --target fault_shim snapknn_next $(CHANGED_MODULES:%=%_test)
	for module in $(CHANGED_MODULES); do $(CTEST) --test-dir build/release --tests-regex "^$${module}_test\."; done
	$(if $(CHANGED_PYTHON_TESTS),$(PYTHON) $(PARALLEL_PYTEST) $(CHANGED_PYTHON_TESTS))

test-unit: dependencies build-release ## Run the C++ tests and the simulation
	$(CTEST) --test-dir build/release

test: dependencies test-unit ## Run the unit, simulation, integration and fault tests
	$(PYTHON) $(PARALLEL_PYTEST) -m 'not slow' $(LOAD_TEST_DIRECTORIES:%=--ignore=%)

test-regression: dependencies build ## Run the real-process tests of fixed bugs and of known issues
	cmake --build build/release --parallel $(BUILD_JOBS) --target fault_shim simulate scenarios_test
	$(PYTHON) $(PARALLEL_PYTEST) -m 'not slow' $(LOAD_TEST_DIRECTORIES)

test-slow: dependencies build ## Run the tests that take minutes, many nodes or a large load
	cmake --build build/release --parallel $(BUILD_JOBS) --target fault_shim snapknn_next
	$(PYTHON) -m pytest --numprocesses $(LARGE_TEST_JOBS) -m slow --timeout 3600

client-tools:
	@tools/install-packages browser
	@tools/install-conda-tools

test-clients: dependencies client-tools build ## Test with current redis-py, pyarrow, Node.js, Prometheus and a browser (needs micromamba)
	$(WITH_CONDA) npm ci --prefix examples/node --no-audit --no-fund
	$(WITH_CONDA) python $(PARALLEL_PYTEST) clients/python tests/clients tests/server/test_{alerts,monitoring}.py \
	  tests/tools/test_{certificate_trust,deployment,examples,kafka_example,label_import,python_client,python_feed,tables}.py

test-debug: test-debug-simulation test-debug-cluster ## Run the simulation and a cluster in an unoptimized build

test-debug-simulation: build-debug
	build/debug/simulate --seed $(FIRST_SEED) --count 4 --jobs $(JOBS)

test-debug-cluster: dependencies build-debug
	SNAPKNN_BINARY=build/debug/snapknn $(PYTHON) -m pytest tests/tools/test_operations.py

test-planted-bugs: dependencies ## Check that the fault scenarios detect deliberately broken builds
	rm -rf build/planted-bugs
	$(PYTHON) -m tests.fault.check_planted_bugs --output-directory build/planted-bugs --jobs $(JOBS)

test-faults: dependencies build ## Run the whole fault matrix, or those scenarios that match SCENARIOS
	cmake --build build/release --parallel $(BUILD_JOBS) --target fault_shim
	SNAPKNN_FAULT_MATRIX=full $(PYTHON) -m pytest --numprocesses $(LARGE_TEST_JOBS) tests/fault/test_faults.py -k '$(SCENARIOS)'

test-arm64: dependencies build ## Cross-compile for ARM, run its tests under qemu-user, and compare it with this build
	@tools/install-packages arm64
	tools/download-arm64-sysroot
	cmake --preset arm64
	cmake --build build/arm64 --parallel $(BUILD_JOBS) --target snapknn $(ARM64_TESTS)
	$(CTEST) --test-dir build/arm64 --tests-regex '^($(subst $() ,|,$(ARM64_TESTS)))\.'
	$(PYTHON) -m pytest --timeout 1800 tests/compatibility/check_arm64.py

test-upgrade: dependencies build ## Roll loaded clusters of 4 and 66 nodes from the commit PREVIOUS to this build and back
ifeq ($(PREVIOUS),)
	cmake --build build/release --parallel $(BUILD_JOBS) --target snapknn_next
else
	rm -rf build/previous && mkdir build/previous
	git archive $(PREVIOUS) | tar --extract --directory build/previous
	$(MAKE) --directory build/previous build
endif
	$(if $(PREVIOUS),SNAPKNN_PREVIOUS_BINARY=build/previous/build/release/snapknn) \
	  $(PYTHON) -m pytest --timeout 3600 tests/compatibility/test_rolling_upgrade.py

test-etcd-upgrade: dependencies build ## Upgrade metadata members from Debian 12's etcd to Debian 13's (downloads both)
	tools/download-etcd bookworm
	tools/download-etcd trixie
	SNAPKNN_ETCD_DIRECTORIES=$(CURDIR)/build/etcd/bookworm/usr/bin:$(CURDIR)/build/etcd/trixie/usr/bin \
	  $(PYTHON) -m pytest tests/metadata/test_etcd_versions.py

simulate: build ## Run the simulation for SEED_COUNT seeds from FIRST_SEED
	cmake --build build/release --parallel $(BUILD_JOBS) --target simulate
	build/release/simulate --seed $(FIRST_SEED) --count $(SEED_COUNT) --jobs $(JOBS)

sanitize: test-asan test-tsan ## Run the C++ tests under the sanitizers

# Two frames per allocation need no unwinding, and fewer would disable the leak check. Run a failed test directly for 30.
test-asan: build-asan
	ASAN_OPTIONS=malloc_context_size=2:allocator_release_to_os_interval_ms=-1 $(CTEST) --test-dir build/asan

# The simulation and its scenarios start no thread. Each scenario still runs with its first parameter, for the order of locks.
test-tsan: build-tsan
	$(CTEST) --test-dir build/tsan --exclude-regex '^simulation|^scenarios_test\..*/[1-9][0-9]*$$'

# A process survives a report of the thread sanitizer, so the reports go to files. test_overload_gives_busy is
# left out, because its join of 6 billion pairs on one instrumented thread outlasts the client's timeout.
sanitize-cluster: dependencies $(SANITIZERS:%=build/%/build.ninja) ## Run SANITIZED_TESTS on nodes built with SANITIZERS
	rm -f $(REPORT_PREFIX).*
	for preset in $(SANITIZERS); do \
	  cmake --build build/$$preset --parallel $(BUILD_JOBS) --target snapknn fault_shim; \
	  env {ASAN,UBSAN,TSAN}_OPTIONS=log_path=$(REPORT_PREFIX) SNAPKNN_BINARY=build/$$preset/snapknn SNAPKNN_IS_SANITIZED=1 \
	    $(PYTHON) -m pytest --numprocesses $(LARGE_TEST_JOBS) -m 'not slow' -k 'not test_overload_gives_busy' $(SANITIZED_TESTS); \
	done
	! ls $(REPORT_PREFIX).* 2>/dev/null

fuzz: build-fuzz ## Fuzz the parsers briefly, with a fixed seed
	$(CTEST) --test-dir build/fuzz --tests-regex _fuzzer

lint-tools:
	@tools/install-packages lint
	@[[ $(RUFF) != build/conda/* ]] || tools/install-conda-tools

# Each file is its own translation unit here, which also finds the missing includes that a unity build hides.
tidy: build/tidy/build.ninja ## Run clang-tidy on those of TIDY_FILES (default: all) that have no cached result
	@tools/install-packages lint
	cmake --build build/tidy --target generated_sources
	@$(PYTHON) tools/run_clang_tidy.py --build-directory build/tidy --jobs $(JOBS) $(TIDY_FILES)

lint: lint-tools tidy ## Check formatting, and run clang-tidy, ruff, mypy and shellcheck
	@echo clang-format-19 --dry-run; clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(RUFF) format --check
	$(RUFF) check
	$(PYTHON) -m mypy $(TYPED_PYTHON_FILES)
	shellcheck $(SHELL_FILES)

format: lint-tools ## Format the C++ and Python sources
	@clang-format-19 -i $(CXX_FILES)
	$(RUFF) check --select I --fix
	$(RUFF) format

clean: ## Remove build/
	rm -rf build
