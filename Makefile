# Every target installs the Debian 12 or 13 packages that it needs. `make help` lists the targets.
SHELL := /bin/bash
.SHELLFLAGS := -eu -o pipefail -c
.DEFAULT_GOAL := build
.NOTPARALLEL:

JOBS ?= $(shell nproc)
# A test cluster is about eight processes, so one pytest worker runs per four cores.
TEST_JOBS ?= $(shell echo $$(( $(JOBS) < 8 ? 2 : $(JOBS) / 4 )))
# These tests load the machine, so they do not run beside the fault scenarios, which bound delays.
LOAD_TEST_DIRECTORIES := tests/regression tests/known_issues
# Debian's interpreter, which sees Debian's Python packages.
PYTHON := /usr/bin/python3
CTEST = ctest --parallel $(JOBS) --output-on-failure --no-tests=error
REPORT_PREFIX := $(CURDIR)/build/sanitizer-report
FIRST_SEED ?= 0
SEED_COUNT ?= 10000
SANITIZERS ?= asan tsan
SANITIZED_TESTS ?= tests/integration/test_{exactness,lookups,restarts,storms}.py tests/fault/test_faults.py \
  tests/tools/test_{backup,deployment,limits,operations}.py tests/server tests/metadata
# A pytest -k expression that selects scenarios of the fault matrix. Empty: all.
SCENARIOS ?=
RUFF ?= build/conda/bin/ruff
WITH_CONDA := PATH="$(CURDIR)/build/conda/bin:$$PATH"

# Checkouts in different directories share the compiler cache.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true

list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard $(1)))
CXX_FILES = $(call list_files,'*.cc' '*.h')
TYPED_PYTHON_FILES = $(call list_files,'*.py' ':!:tests/*' ':!:*/tests/*')
SHELL_FILES = $(shell git grep --untracked -lE '^.!/bin/(ba)?sh')

.PHONY: help dependencies build demo package test test-clients simulate sanitize sanitize-cluster fuzz
.PHONY: test-regression test-slow test-debug test-planted-bugs test-faults test-etcd-upgrade
.PHONY: lint format clean build-tools sanitizer-tools lint-tools

help: ## List the targets
	@sed -nE 's/^([a-z-]+):.*## (.*)/\1\t\2/p' Makefile | expand -t 18

dependencies: ## Install the missing packages that building, running and testing need
	@tools/install-packages build run package test

build-tools:
	@tools/install-packages build run

sanitizer-tools: build-tools
	@tools/install-packages sanitizer

build/release/build.ninja build/debug/build.ninja: build/%/build.ninja: CMakePresets.json | build-tools
	cmake --preset $*

build/%/build.ninja: CMakePresets.json | sanitizer-tools
	cmake --preset $*

build: build/release/build.ninja ## Build build/release/snapknn
	cmake --build build/release --parallel $(JOBS) --target snapknn

demo: build ## Start a local cluster, load data, stream changes, verify the lists and stop
	SNAPKNN_BINARY=build/release/snapknn PYTHONPATH=clients/python/src $(PYTHON) examples/demo.py

package: build ## Build a .deb and a wheel in build/
	@tools/install-packages package
	packaging/build-deb build/release/snapknn build
	packaging/build-wheel build

test: dependencies build ## Run the unit, simulation, integration and fault tests
	cmake --build build/release --parallel $(JOBS)
	$(CTEST) --test-dir build/release
	$(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m 'not slow' $(LOAD_TEST_DIRECTORIES:%=--ignore=%)

test-regression: dependencies build ## Run the real-process tests of fixed bugs and of known issues
	cmake --build build/release --parallel $(JOBS) --target fault_shim simulate
	$(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m 'not slow' $(LOAD_TEST_DIRECTORIES)

test-slow: dependencies build ## Run the tests that take minutes, many nodes or a large load
	cmake --build build/release --parallel $(JOBS) --target fault_shim
	$(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m slow --timeout 3600

test-clients: dependencies build ## Test with current redis-py, pyarrow, Node.js, Prometheus and a browser (needs micromamba)
	@tools/install-packages browser
	@tools/install-conda-tools
	$(WITH_CONDA) npm ci --prefix examples/node --no-audit --no-fund
	$(WITH_CONDA) python -m pytest clients/python tests/server/test_{alerts,monitoring}.py \
	  tests/tools/test_{certificate_trust,deployment,examples,kafka_example,python_client,python_feed,tables}.py

test-debug: dependencies build/debug/build.ninja ## Run the simulation and a cluster in an unoptimized build
	cmake --build build/debug --parallel $(JOBS) --target simulate snapknn
	build/debug/simulate --seed $(FIRST_SEED) --count 4 --jobs $(JOBS)
	SNAPKNN_BINARY=build/debug/snapknn $(PYTHON) -m pytest tests/tools/test_operations.py

test-planted-bugs: dependencies ## Check that the fault scenarios detect deliberately broken builds
	rm -rf build/planted-bugs
	$(PYTHON) -m tests.fault.check_planted_bugs --output-directory build/planted-bugs --jobs $(JOBS)

test-faults: dependencies build ## Run the whole fault matrix, or those scenarios that match SCENARIOS
	cmake --build build/release --parallel $(JOBS) --target fault_shim
	SNAPKNN_FAULT_MATRIX=full $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) tests/fault/test_faults.py -k '$(SCENARIOS)'

test-etcd-upgrade: dependencies build ## Upgrade metadata members from Debian 12's etcd to Debian 13's (downloads both)
	tools/download-etcd bookworm
	tools/download-etcd trixie
	SNAPKNN_ETCD_DIRECTORIES=$(CURDIR)/build/etcd/bookworm/usr/bin:$(CURDIR)/build/etcd/trixie/usr/bin \
	  $(PYTHON) -m pytest tests/metadata/test_etcd_versions.py

simulate: build ## Run the simulation for SEED_COUNT seeds from FIRST_SEED
	cmake --build build/release --parallel $(JOBS) --target simulate
	build/release/simulate --seed $(FIRST_SEED) --count $(SEED_COUNT) --jobs $(JOBS)

sanitize: build/asan/build.ninja build/tsan/build.ninja ## Run the C++ tests under the sanitizers
	cmake --build build/asan --parallel $(JOBS)
	$(CTEST) --test-dir build/asan
	cmake --build build/tsan --parallel $(JOBS)
	$(CTEST) --test-dir build/tsan --exclude-regex ^simulation  # The simulation has one thread.

# A process survives a report of the thread sanitizer, so the reports go to files. test_overload_gives_busy is
# left out, because its join of 6 billion pairs on one instrumented thread outlasts the client's timeout.
sanitize-cluster: dependencies $(SANITIZERS:%=build/%/build.ninja) ## Run SANITIZED_TESTS on nodes built with SANITIZERS
	rm -f $(REPORT_PREFIX).*
	for preset in $(SANITIZERS); do \
	  cmake --build build/$$preset --parallel $(JOBS) --target snapknn fault_shim; \
	  env {ASAN,UBSAN,TSAN}_OPTIONS=log_path=$(REPORT_PREFIX) SNAPKNN_BINARY=build/$$preset/snapknn SNAPKNN_IS_SANITIZED=1 \
	    $(PYTHON) -m pytest --numprocesses $(TEST_JOBS) -m 'not slow' -k 'not test_overload_gives_busy' $(SANITIZED_TESTS); \
	done
	! ls $(REPORT_PREFIX).* 2>/dev/null

fuzz: build/fuzz/build.ninja ## Fuzz the parsers briefly, with a fixed seed
	cmake --build build/fuzz --parallel $(JOBS) --target fuzzers
	$(CTEST) --test-dir build/fuzz --tests-regex _fuzzer

lint-tools:
	@tools/install-packages lint
	@[[ $(RUFF) != build/conda/* ]] || tools/install-conda-tools

lint: lint-tools build ## Check formatting, and run clang-tidy, ruff, mypy and shellcheck
	@echo clang-format-19 --dry-run; clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(RUFF) format --check
	$(RUFF) check
	$(PYTHON) -m mypy $(TYPED_PYTHON_FILES)
	shellcheck $(SHELL_FILES)
	cmake --build build/release --parallel $(JOBS)
	run-clang-tidy-19 -quiet -j $(JOBS) -p build/release '^$(CURDIR)/(src|tests|bench)/'

format: lint-tools ## Format the C++ and Python sources
	@clang-format-19 -i $(CXX_FILES)
	$(RUFF) check --select I --fix
	$(RUFF) format

clean: ## Remove build/
	rm -rf build
