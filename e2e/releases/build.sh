#!/usr/bin/env bash
# build.sh COMMIT DIR builds into DIR the tessel of an earlier commit, and the programs
# in testdata/ on that commit's packages. It needs the repository's history.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
out=$(mkdir -p "$2" && cd "$2" && pwd)
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT

git -C "$here/../.." archive "$1" | tar -x -C "$tree"
cp -r "$here"/testdata/*/ "$tree/cmd/"
CGO_ENABLED=0 go build -C "$tree" -trimpath -buildvcs=false -o "$out/" ./cmd/tessel ./cmd/write ./cmd/sign
