# The everyday commands. Each is short enough to type without make; see CONTRIBUTING.md.

PKG ?= ./...
SCENARIO ?= tip-48
SEED ?= 1
SEEDS ?= 100
ONLY ?=

.PHONY: help build test race lint fmt devnet sim swarm defences ci

help: ## list these commands
	@awk -F ':.*## ' '/^[a-z]+:.*## / { printf "  make %-9s %s\n", $$1, $$2 }' Makefile

build: ## build the programs into bin/
	go build -o bin/ ./cmd/...

test: ## run the quick tests of PKG
	go test $(PKG)

race: ## the same and the slow ones, with the race detector
	TESSEL_MARKED=slow go test -race -timeout 60m $(PKG)

lint: ## check the formatting, and run vet and staticcheck on PKG
	.ci/formatted
	go vet $(PKG)
	go tool staticcheck $(PKG)

fmt: ## format all Go files
	git ls-files -z '*.go' | xargs -0 gofmt -w

devnet: ## run a sequencer and 8 nodes on this machine
	go run ./cmd/tessel devnet

sim: ## simulate scenarios/SCENARIO.yaml with SEED
	go run ./cmd/tessel-lab run scenarios/$(SCENARIO).yaml --seed $(SEED)

swarm: ## look for broken promises in SEEDS small random scenarios, from SEED
	go run ./cmd/tessel-lab swarm --seed $(SEED) --seeds $(SEEDS)

defences: ## check that a test fails without each defence that matches ONLY
	go run ./lab/defences -only '$(ONLY)'

ci: ## everything that a change must pass, or the jobs that match ONLY
	.ci/run '$(ONLY)'
