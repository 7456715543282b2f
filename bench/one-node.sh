#!/usr/bin/env bash
# Measures one real node at the tip, first left alone and then under queries.
# It takes about eight minutes, 16 GB of disk and, for a fair figure, 16 idle cores.
set -euo pipefail
cd "$(dirname "$0")"
blocks=${1:-60} # in each phase
work=$(mktemp -d)
go build -o "$work/statebench" ./statebench
go build -C .. -o "$work/tessel-lab" ./cmd/tessel-lab
"$work/tessel-lab" run one-node.yaml --backend local --blocks $((2 * blocks + 10)) --dir "$work/run" >"$work/lab.log" 2>&1 &
lab=$!
trap 'kill $lab 2>/dev/null; wait; rm -rf "$work"' EXIT

until url=$(grep -soh 'http://127[0-9.:]*' "$work"/run/node-1.log); do
	kill -0 $lab
	sleep 1
done
"$work/statebench" node "$url" --blocks "$blocks"
wait $lab || true
cat "$work/lab.log"
