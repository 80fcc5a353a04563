PREFIX  ?= /usr/local
VERSION ?= 0.1.0
GOLANGCI_LINT_VERSION := v2.15.0

CLIENTS  := heron coot teal
PROGRAMS := puddlewick puddlewick-signer $(CLIENTS)
GO_BUILD := go build -trimpath -ldflags '-X main.version=$(VERSION)'
ARCHIVE  := puddlewick-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)
LINTER   := bin/tools/$(GOLANGCI_LINT_VERSION)/golangci-lint

.PHONY: build programs devnet test test-alerts lint install dist clean

# Writes the programs and their fault-injection builds (NAME-faults) to bin/.
build: programs
	$(GO_BUILD) -tags faults -o bin/faults/ ./cmd/puddlewick-signer $(CLIENTS:%=./clients/%)
	for name in puddlewick-signer $(CLIENTS); do mv bin/faults/$$name bin/$$name-faults; done
	rmdir bin/faults

programs:
	$(GO_BUILD) -o bin/ ./cmd/... $(CLIENTS:%=./clients/%)

# Runs a new six-node network with one-second slots until Ctrl-C.
devnet: programs
	bin/puddlewick devnet up --dir devnet --nodes 6 --slot-duration 1s --slots-per-checkpoint 1 --load 200

test: build
	go vet ./...
	go vet -tags faults ./...
	go test -timeout 30m ./...

# Needs promtool, from Prometheus.
test-alerts:
	promtool test rules deploy/prometheus/alerts_test.yaml

lint: $(LINTER)
	$(LINTER) run ./...
	$(LINTER) run --build-tags faults ./...

$(LINTER):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_LINT_VERSION)

install: programs
	install -d $(DESTDIR)$(PREFIX)/bin
	install $(PROGRAMS:%=bin/%) $(DESTDIR)$(PREFIX)/bin

dist: programs
	rm -rf dist
	install -d dist/$(ARCHIVE)/bin
	install $(PROGRAMS:%=bin/%) dist/$(ARCHIVE)/bin
	cp -R README.md CHANGELOG.md LICENSE docs deploy dist/$(ARCHIVE)
	tar -C dist -czf dist/$(ARCHIVE).tar.gz $(ARCHIVE)
	rm -r dist/$(ARCHIVE)
	cd dist && sha256sum $(ARCHIVE).tar.gz > SHA256SUMS

clean:
	rm -rf bin dist
