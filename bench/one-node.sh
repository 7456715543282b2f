#!/usr/bin/env bash
# Measures one real node at the tip, first left alone and then under queries.
# Usage: one-node.sh [BLOCKS [LAB FLAGS...]]. With --bare quic no link is emulated,
# so the CPU is the node's own.
# It takes about eight minutes, 16 GB of disk and, for a fair figure, 20 idle cores.
set -euo pipefail
cd "$(dirname "$0")"
blocks=${1:-60} # in each phase
work=$(mktemp -d)
go build -o "$work/statebench" ./statebench
go build -C .. -o "$work/tessel-lab" ./cmd/tessel-lab

# The watched node has cores 0 to 3 to itself. A node knows which it is by its log.
others=4-$(($(nproc) - 1))
cat >"$work/node" <<END
#!/bin/sh
case \$(readlink /proc/\$\$/fd/2) in */node-1.log) exec taskset -c 0-3 "$work/tessel-lab" "\$@" ;; esac
exec "$work/tessel-lab" "\$@"
END
chmod +x "$work/node"
taskset -c "$others" "$work/tessel-lab" run one-node.yaml --backend local --blocks $((2 * blocks + 10)) \
	--dir "$work/run" --node-program "$work/node" "${@:2}" >"$work/lab.log" 2>&1 &
lab=$!
trap 'kill $lab 2>/dev/null; wait; rm -rf "$work"' EXIT

until url=$(grep -soh 'http://127[0-9.:]*' "$work"/run/node-1.log); do
	kill -0 $lab
	sleep 1
done
taskset -c "$others" "$work/statebench" node "$url" --blocks "$blocks"
wait $lab || true
cat "$work/lab.log"
