PREFIX  ?= /usr/local
VERSION ?= 0.4.0
GOLANGCI_LINT_VERSION := v2.15.0

# Adds each client's AVX-512 signature verifier, which it selects at run time (journal/README.md).
export GOEXPERIMENT := simd

CLIENTS  := heron coot teal
PROGRAMS := puddlewick puddlewick-conformance puddlewick-signer $(CLIENTS)
GO_BUILD := go build -trimpath -ldflags '-X main.version=$(VERSION)'
ARCHIVE  := puddlewick-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
VERIFIER := $(abspath tests/interop/verifier)
LINTER   := bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build programs devnet example-banks test test-quick test-race test-alerts test-interop test-differential test-browser test-install test-upgrade \
	test-gateway-faults test-power-loss test-known-bugs bench bench-programs campaign-differential campaign-simulation campaign-generated lint install dist clean

# Writes the programs and their fault-injection builds (NAME-faults) to bin/.
build: programs
	$(GO_BUILD) -tags faults -o bin/faults/ ./cmd/puddlewick-signer $(CLIENTS:%=./clients/%)
	for name in puddlewick-signer $(CLIENTS); do mv bin/faults/$$name bin/$$name-faults; done
	rmdir bin/faults

programs:
	$(GO_BUILD) -o bin/ ./cmd/... $(CLIENTS:%=./clients/%)

# Runs a six-node network with one-second slots until Ctrl-C. Delete devnet/ to start a new chain.
devnet: programs
	bin/puddlewick devnet up --dir devnet --nodes 6 --slot-duration 1s --load 200

# Runs two banks on a temporary devnet (docs/bank/example-banks.md). Needs Node.js 20.19 or later.
example-banks: programs
	cd tests/gateway/client && npm ci && npm run build
	node tests/gateway/client/build/example/main.js bin/puddlewick

test: build
	go vet ./...
	go vet -tags faults ./...
	go test -timeout 30m ./...
	go test -tags faults ./internal/signer/...
	GOEXPERIMENT= go test ./clients/heron/internal/edbatch ./clients/coot/internal/edbatch ./clients/teal/internal/edverify
	go test -C bench/cometbft ./...

# Runs the unit tests, in about two minutes on eight cores: no network of processes, simulation, model check or vector generation.
test-quick:
	go test -skip Simulation $$(go list ./... | grep -Ev '/(tests|spec|internal/testing|vectors/generate)(/|$$)')

# Runs the concurrent packages under the race detector. With several threads, the many simulated banks of the load's
# tests crash the detector itself in about one run of five (https://go.dev/issue/78156).
# The outbox's tests are too slow for one thread, and crash it rarely. Only that crash is repeated, never a failure, race or panic.
RACE_TEST := go test -race -short -skip Simulation -timeout 30m \
	./clients/... ./sdk/... ./cmd/puddlewick-signer ./internal/direct ./internal/gateway/...
test-race:
	output=$$($(RACE_TEST) 2>&1); status=$$?; printf '%s\n' "$$output"; \
	[ $$status = 0 ] || case "$$output" in *'--- FAIL'* | *'DATA RACE'* | *'panic:'* | *'fatal error:'*) exit 1 ;; *'ThreadSanitizer: CHECK failed'*) $(RACE_TEST) ;; *) exit $$status ;; esac
	go test -race -short -cpu 1 -timeout 30m ./internal/testing/load

# Needs prometheus and promtool on PATH.
test-alerts:
	promtool test rules deploy/prometheus/alerts_test.yaml
	go test -tags alerts -count=1 -run Alerts ./tests/launch

# Checks live nodes with third-party libraries. Needs Node.js 20.19 or later, and SoftHSM.
test-interop: programs
	cd tests/interop/verifier && npm ci && npm run lint && npm run build
	cd internal/dashboard && $(VERIFIER)/node_modules/.bin/tsc && \
		$(VERIFIER)/node_modules/.bin/eslint --max-warnings 0 -c $(VERIFIER)/eslint.config.js refresh.js
	go vet -tags interop ./tests/interop/ ./tests/gateway/ ./protocol/keys/keyloader/
	cd tests/gateway/client && npm ci && npm run lint && npm run build
	go test -tags interop -count=1 ./tests/interop/ ./tests/gateway/ ./protocol/keys/keyloader/

# Compares the clients with the executable spec on seeded random cases for a minute.
test-differential: programs
	bin/puddlewick fuzz $(CLIENTS:%=--client bin/%) --duration 1m

# Reproduces the one-machine figures of docs/benchmarks.md. Takes about 75 minutes.
bench: bench-programs
	bin/bench $(BENCH_FLAGS)

bench-programs: programs
	$(GO_BUILD) -o bin/ ./bench
	go build -C bench/cometbft -trimpath -o $(abspath bin)/bench-cometbft .

# Installs the programs in three ways and settles a transfer with each.
test-install:
	go test -tags install -count=1 ./tests/install

# Upgrades a loaded network from the programs of the commit FROM to this checkout's. Takes about ten minutes.
test-upgrade: programs
	PUDDLEWICK_UPGRADE_FROM='$(FROM)' go test -tags upgrade -count=1 -timeout 30m ./tests/upgrade

# Checks banks' records of instant payments against the chain, under faults (docs/promises.md). Needs Linux, and about twelve minutes.
test-gateway-faults:
	go test -tags gatewayfaults -count=1 -timeout 45m -v ./tests/gateway/faults -seed $(or $(SEED),1)

# Cuts the power of one member and of the whole network in turn (docs/promises.md). Needs Linux, root and loop devices, and about ten minutes.
test-power-loss:
	go test -tags powerloss -count=1 -timeout 45m -v ./tests/promises -seed $(or $(SEED),1)

# Runs the slow expected failures of open bugs, and fails if one no longer shows.
# BUG=NUMBER selects one bug, also one that needs an hour, 120 nodes or several runs.
# BUG=scripts selects those that the finders' scripts in PUDDLEWICK_FINDINGS show, which need root and Python.
test-known-bugs:
	PUDDLEWICK_BUG='$(BUG)' go test -tags knownbugs -count=1 -parallel 4 -timeout 0 -v ./tests/knownbugs

# Needs chromium on PATH.
test-browser: build
	go test -tags browser -count=1 ./tests/dashboard

# Long campaigns.
campaign-differential: programs
	bin/puddlewick fuzz $(CLIENTS:%=--client bin/%) --cases 1000000

campaign-simulation:
	PUDDLEWICK_SIMULATION_SEEDS=2000 go test -timeout 0 -run Simulation ./clients/...

campaign-generated: build
	bin/puddlewick scenario campaign --count 100 --output output/generated-$$(date +%s)
	bin/puddlewick scenario campaign --count 100 --members 4 --output output/generated-own-nodes-$$(date +%s)

lint: $(LINTER)
	$(LINTER) run ./...
	cd bench/cometbft && $(abspath $(LINTER)) run ./...
	$(LINTER) run --build-tags faults,interop,browser,install,upgrade,alerts,knownbugs,gatewayfaults,powerloss ./...

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

install: programs
	install -d $(DESTDIR)$(PREFIX)/bin
	install $(PROGRAMS:%=bin/%) $(DESTDIR)$(PREFIX)/bin

dist: programs
	rm -rf dist
	install -d dist/$(ARCHIVE)/bin
	install $(PROGRAMS:%=bin/%) dist/$(ARCHIVE)/bin
	cp -R --parents README.md CHANGELOG.md LICENSE docs deploy spec journal reference/README.md $(CLIENTS:%=clients/%/README.md) dist/$(ARCHIVE)
	deploy/copy-licences.sh dist/$(ARCHIVE)/licences ./cmd/... $(CLIENTS:%=./clients/%)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)
	cd dist && sha256sum $(ARCHIVE).tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
