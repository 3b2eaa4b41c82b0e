# Building needs only Go and make. Linters and generators are Go programs too,
# pinned in tools/go.mod.
TOOL := go tool -modfile=tools/go.mod

.PHONY: build demo test lint generate clean

build:
	CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...

demo: build
	bin/quorumglass demo

test:
	go test -timeout 30m ./...

lint:
	@unformatted=$$(gofmt -l .); [ -z "$$unformatted" ] || { echo "not formatted: $$unformatted"; exit 1; }
	go vet ./...
	$(TOOL) staticcheck ./...
	$(TOOL) buf lint

generate:
	$(TOOL) buf generate
	go generate ./...

clean:
	rm -rf bin
