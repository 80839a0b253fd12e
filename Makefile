# The front door. CMake does the building; each target installs the packages that it lacks.
BUILD ?= build
JOBS ?= $(shell nproc)
PYTHON := /usr/bin/python3
SANITIZE ?=
STRICT ?= OFF
export ASAN_OPTIONS ?= detect_stack_use_after_return=1

.PHONY: all demo test sanitized lint package clean
.NOTPARALLEL:

# $(call configure,TESTS_ON_OR_OFF)
configure = cmake -S . -B $(BUILD) -G Ninja --log-level=WARNING -DMILLRACE_TESTS=$(1) \
	-DMILLRACE_SANITIZE=$(SANITIZE) -DCMAKE_COMPILE_WARNING_AS_ERROR=$(STRICT)

all:
	@scripts/install_dependencies.sh build
	@test -f $(BUILD)/build.ninja || $(call configure,OFF)
	cmake --build $(BUILD) -j $(JOBS) --target millrace

demo: all
	rm -rf $(BUILD)/demo
	$(BUILD)/millrace run cases/demo.toml --out $(BUILD)/demo

test:
	@scripts/install_dependencies.sh build test
	@scripts/install_s3_server.sh $(abspath $(BUILD))/s3-server $(STRICT)
	@$(call configure,ON)
	cmake --build $(BUILD) -j $(JOBS) --target millrace tests
	ctest --test-dir $(BUILD) -j $$(( $(JOBS) / 2 + 1 )) --output-on-failure --no-tests=error
	MILLRACE=$(abspath $(BUILD))/millrace MILLRACE_SANITIZE=$(SANITIZE) \
		$(PYTHON) -m pytest -q -n $$(( $(JOBS) * 5 / 8 + 2 )) $(if $(SANITIZE),-m "not measures_resources")

sanitized:
	@scripts/install_dependencies.sh build test
	scripts/sanitized_tests.sh $(BUILD) $(JOBS) build
	scripts/sanitized_tests.sh $(BUILD) $(JOBS) test

lint:
	@scripts/install_dependencies.sh build test lint
	@$(call configure,ON)
	scripts/lint.sh $(BUILD) $(JOBS)

package: all
	@scripts/package.sh $(BUILD)/millrace $(BUILD) --newest

clean:
	rm -rf $(BUILD)
