#!/usr/bin/env bash
# regenerate.sh [FIXTURE...] has earlier commits write those in testdata/ again. It needs the repository's
# history, and zstd. The bytes differ each time, as they hold times and random salts.
set -euo pipefail
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

[ $# -gt 0 ] || set -- {695a081f,28fb20fa,3a3940b7}-{stopped,killed,moved} d759740e-{stopped,killed} f1f1ff0-stopped
for fixture in "$@"; do
  commit=${fixture%-*}
  ./build.sh "$commit" "$work/$commit"
  "$work/$commit/write" "$work/$commit/tessel" "${fixture#*-}" "$work/$fixture" || [ $? = 137 ] # SIGKILL
  tar -C "$work/$fixture" --sort=name --owner=0 --group=0 --numeric-owner --exclude='*.sock' -c . | zstd -19 >"testdata/$fixture.tar.zst"
done
