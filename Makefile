# Shortcuts around CMake. Each first installs the Debian packages that it lacks, and says so.

BUILD ?= build
JOBS ?= $(shell nproc)
PREFIX ?= $(if $(filter 0,$(shell id -u)),/usr/local,$(HOME)/.local)
INSTALL_PACKAGES ?= yes
CMAKE_FLAGS ?=
CTEST_FLAGS ?=
# /tmp is often memory, where clusters with disk durability are refused.
export TMPDIR ?= /var/tmp

# Not every shell expands the tilde in PREFIX=~/fdsm.
prefix := $(patsubst ~/%,$(HOME)/%,$(PREFIX))
need = $(if $(filter no,$(INSTALL_PACKAGES)),@:,@packaging/install-dependencies.sh $(1))
define compile
@cmake -S . -B "$(BUILD)" -G Ninja --log-level=WARNING -DFDSM_TESTS=$(1) $(CMAKE_FLAGS)
@cmake --build "$(BUILD)" --parallel $(JOBS) $(2)
endef
define run_tests
$(call need,build demo deb test)
$(call compile,ON)
@ctest --test-dir "$(BUILD)" --parallel $(JOBS) --output-on-failure --no-tests=error --timeout 900 $(1) $(CTEST_FLAGS)
endef

.PHONY: all demo quick test transcripts install deb clean help
.NOTPARALLEL:

all: ## Build the command, the library and the examples
	$(call need,build)
	$(call compile,OFF)

demo: ## Run the ocean-ice simulation on a local cluster, and compare it with the serial run
	$(call need,build demo)
	$(call compile,OFF,--target fdsm_cli fdsm-ocean)
	@examples/ocean/demo.sh "$(BUILD)/bin"

quick: ## Build, and run only the simulated tests and the models
	$(call run_tests,-L 'simulated|model')

test: ## Build and run the tests
	$(call run_tests)

transcripts: ## Renew the protocol's pinned transcripts, after a change to it
	$(call need,build demo deb test)
	$(call compile,ON,--target renew-transcripts)

install: all ## Install under PREFIX: /usr/local for root, otherwise ~/.local
	@cmake --install "$(BUILD)" --prefix "$(prefix)"
	@if [ -z "$(DESTDIR)" ] && [ "$(prefix)" = /usr/local ]; then PATH="$$PATH:/sbin" ldconfig; fi
	@echo "fdsm: installed. If they are not there yet, add $(prefix)/bin to PATH and $(prefix)/lib/pkgconfig to PKG_CONFIG_PATH."

deb: ## Make a Debian package in dist/
	$(call need,build deb)
	$(call compile,OFF)
	@cpack --config "$(BUILD)/CPackConfig.cmake" -B dist

clean: ## Remove what was compiled
	@if [ -f "$(BUILD)/build.ninja" ]; then cmake --build "$(BUILD)" --target clean; fi

help: ## List these targets
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "make %-12s %s\n", $$1, $$2 }' Makefile
