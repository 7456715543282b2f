#!/usr/bin/env bash
# regenerate.sh [LIVES [FILE]] has release d759740e write the fixtures again, with so many random lives.
# It needs the repository's history, and zstd. To try others: go test .. -fixtures FILE
set -euo pipefail
cd "$(dirname "$0")"
tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT

git -C ../../../.. archive d759740e | tar -x -C "$tree"
cp write_test.go "$tree/internal/storage/state/"
go test -C "$tree" ./internal/storage/state -run '^TestWriteFixtures$' -lives "${1:-4}" -out "$tree/fixtures.zip"
zstd -19 <"$tree/fixtures.zip" >"${2:-d759740e.zip.zst}"
