BUILD_DIRECTORY ?= build
CMAKE_OPTIONS ?=

.PHONY: all build configure dependencies demo test lint clean

all: build

dependencies:
	scripts/install-dependencies

configure: dependencies
	cmake -S . -B $(BUILD_DIRECTORY) -G Ninja $(CMAKE_OPTIONS)

build: configure
	cmake --build $(BUILD_DIRECTORY)

demo: build
	$(BUILD_DIRECTORY)/bin/overlay-lab run scenarios/demo.toml

test: build
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure

clean:
	rm -rf $(BUILD_DIRECTORY)
