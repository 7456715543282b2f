name: CI

on:
  push:
    branches: [main]
  pull_request:

permissions:
  contents: read

concurrency:
  group: ci-${{ github.ref }}
  cancel-in-progress: true

jobs:
  check:
    runs-on: ubuntu-24.04
    timeout-minutes: 120
    strategy:
      fail-fast: false
      matrix:
        # A hosted runner has four cores, so several share the work. The last takes whatever is left.
        jobs:
          - ^race/internal/stages/
          - -skip ^race/internal/stages/ ^race/internal/
          - -skip ^race/internal/ ^race/
          - ^full/
          - ^outside/
          - -skip '^(race|full|outside)/'
    steps:
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0 # the tests of upgrades build an earlier release
      - uses: actions/setup-go@v5
        with:
          go-version-file: go.mod
          cache: false # root fills it
      - run: sudo --preserve-env env "PATH=$PATH" .ci/run ${{ matrix.jobs }}
