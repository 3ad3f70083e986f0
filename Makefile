BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=
JOBS ?= $(shell nproc)
# Duration of each fuzzer's run.
FUZZ_SECONDS ?= 10

CONFIGURE = cmake -S . -G Ninja -DCMAKE_CXX_COMPILER_LAUNCHER=ccache $(CMAKE_OPTIONS)
# The system tests create and delete network devices, which the kernel serializes across namespaces.
TEST_JOBS ?= $(shell echo $$(($(JOBS) < 12 ? $(JOBS) : 12)))
CTEST = ctest --output-on-failure --no-tests=error --parallel $(TEST_JOBS)

.PHONY: all build build-asan build-tsan clean configure demo dependencies format fuzz lint test \
  test-asan test-isolation test-regression test-third-format test-tsan test-upgrades

all: build

dependencies:
	scripts/install-dependencies

configure:
	scripts/install-dependencies build
	$(CONFIGURE) -B $(BUILD_DIRECTORY)

build: configure
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS)

demo: configure
	scripts/install-dependencies lab
	cmake --build $(BUILD_DIRECTORY) --parallel $(JOBS) --target $$(scripts/list-targets $(BUILD_DIRECTORY) programs)
	$(BUILD_DIRECTORY)/bin/overlay-lab run scenarios/cutover.toml

test: build
	scripts/install-dependencies lab test
	$(CTEST) --test-dir $(BUILD_DIRECTORY)

# Upgrades from release 0.4.0, which it builds once.
test-upgrades: build
	scripts/install-dependencies lab test
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --build-config Extended --label-regex upgrade

# The guards against a leak or a bypassed rule that `make test` leaves out.
test-isolation: build
	scripts/install-dependencies lab test
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --build-config Extended --label-regex isolation

# Every regression script, with and without --control.
test-regression: build
	scripts/install-dependencies lab test
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --build-config Extended --label-regex regression

# A second cutover, to a test codec. It builds the programs once more.
test-third-format: build
	scripts/install-dependencies lab test
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --build-config Extended --tests-regex second_cutover

# The unit tests under sanitizers, each in a build directory of its own.
build-asan: SANITIZERS = address,undefined
build-tsan: SANITIZERS = thread
build-asan build-tsan: build-%:
	scripts/install-dependencies build lab test
	$(CONFIGURE) -B $(BUILD_DIRECTORY)-$* -DOVERLAY_SANITIZE=$(SANITIZERS) -DCMAKE_CXX_FLAGS=-O1 -DCMAKE_BUILD_TYPE=None
	cmake --build $(BUILD_DIRECTORY)-$* --parallel $(JOBS) --target $$(scripts/list-targets $(BUILD_DIRECTORY)-$* unit-tests)

test-asan test-tsan: test-%: build-%
	$(CTEST) --test-dir $(BUILD_DIRECTORY)-$* --label-regex unit

fuzz:
	scripts/install-dependencies build test
	CMAKE_CXX_COMPILER_LAUNCHER=ccache tests/fuzz/run $(FUZZ_SECONDS) --parallel $(JOBS)

lint: build
	scripts/install-dependencies lint
	scripts/lint $(BUILD_DIRECTORY)

format:
	git ls-files '*.h' '*.cc' '*.c' | xargs clang-format -i

clean:
	rm -rf $(BUILD_DIRECTORY) $(addprefix $(BUILD_DIRECTORY)-,asan tsan)
