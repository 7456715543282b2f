#!/bin/bash
# Replays a history, and copies its state as a snapshot, at several sizes. Each has
# 8 cores and memory in proportion to 16 GB for 9,000,000 blocks, page cache
# included, plus what the program needs at any size. Needs root, and about 170 KB
# of disk for each block of the largest.
#
#   ./sizes.sh DIR 30000 90000 270000
set -eu
here=$(dirname "$(realpath "$0")") dir=$1
shift
fixed_mb=190 cores=${CORES:-0-7}
mkdir -p "$dir" && (cd "$here" && go build -o "$dir/statebench" ./statebench) && cd "$dir"
if [ ! -e history.bin ]; then
	./statebench history --dir made --memory-mb 4000 --blocks "${@: -1}" history.bin && rm -r made
fi
measure() {
	find . -type f -exec dd if={} iflag=nocache count=0 status=none \;
	local mb=$((fixed_mb + blocks * 16 / 9000)) # of which the heap gets four fifths, as in a node
	GOMEMLIMIT=$((mb * 800000)) taskset -c "$cores" "$here/limited.sh" $mb ./statebench "$@" --memory-mb $((blocks * 6 / 9000))
}
for blocks; do
	measure replay --dir state --blocks "$blocks" history.bin
	measure export --dir state chunks.bin && rm -r state
	measure import --dir state chunks.bin && rm -r state chunks.bin
done
