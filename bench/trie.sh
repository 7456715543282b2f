#!/bin/bash
# Applies the same writes to the state store and to go-ethereum's trie, in turn, on
# the same four cores, three times. Only the state store's memory is limited: to
# 1.5 GB, page cache included. Needs root.
#
#   ./trie.sh DIR BLOCKS
set -eu
here=$(dirname "$(realpath "$0")") dir=$1 blocks=$2 cores=${CORES:-0-3}
mkdir -p "$dir" && (cd "$here" && go build -o "$dir/statebench" ./statebench) && cd "$dir"
if [ ! -e history.bin ]; then
	./statebench history --dir made --memory-mb 4000 --blocks "$blocks" history.bin && rm -r made
fi
for _ in 1 2 3; do
	dd if=history.bin iflag=nocache count=0 status=none
	taskset -c "$cores" "$here/limited.sh" 1500 ./statebench replay --dir trie --memory-mb 500 --blocks "$blocks" history.bin
	rm -r trie
	taskset -c "$cores" ./statebench geth --dir trie --for 1h --blocks "$blocks" history.bin
	rm -r trie
done
