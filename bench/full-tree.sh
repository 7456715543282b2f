#!/usr/bin/env bash
# Kills a node that has the tree of 300 GB, at the peak, and times its return. It needs root, Go and 16 cores.
#
#   bench/full-tree.sh make DIR   # about 60 GB in DIR at the most, and 30 GB of memory
#   bench/full-tree.sh run DIR 
#
#   KEYS=36000000 AGE=20000   the state, and how many full blocks it has been at the tip for
#   STATE_MB=13000            what a node gives such a state on a machine of MACHINE_MB=16000
#   AWAY=0s                   between the kill and the start
#   CHECKOUT=                 another checkout, whose node is to be run
#   NODE=0-7 OTHERS=8-LAST    the cores of the node, and of its neighbours
set -euo pipefail
bench=$(cd "$(dirname "$0")" && pwd)
step=${1:?say make or run} dir=${2:?give a directory}
: "${KEYS:=36000000}" "${AGE:=20000}" "${STATE_MB:=13000}" "${MACHINE_MB:=16000}" "${AWAY:=0s}" "${NODE:=0-7}" "${OTHERS:=8-$(($(nproc --all) - 1))}"
bin=$(mktemp -d)
trap 'rm -r "$bin"' EXIT
model="-X github.com/tessel-network/tessel/internal/storage/statedb.modelScale=32"
go build -C "$bench" -ldflags "$model" -o "$bin/" ./scale ./onenode
go build -C "${CHECKOUT:-$bench/..}" -ldflags "$model" -o "$bin/" ./cmd/tessel
if [ "$step" = make ]; then
	"$bin/scale" make "$dir" --keys "$KEYS" --age "$AGE" --memory-mb "$STATE_MB"
	"$bin/scale" roots "$dir" --blocks 2100 --memory-mb "$STATE_MB"
	"$bin/scale" clone "$dir" "$dir/node"
	exit
fi
cd "$dir"
taskset -c "$OTHERS" "$bin/onenode" run --cold --neighbours 12 --interval 100ms --mbit 1000 --warmup 3 --idle 100 --loaded 0 --restart --away "$AWAY" node \
	"$bench/limited.sh" "$MACHINE_MB" taskset -c "$NODE" "$bin/tessel"
