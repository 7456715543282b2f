#!/usr/bin/env bash
# Times the state alone, cold, at the peak and in backlogs, with the share of memory that 300 GB gets on 16.
# It needs root, Go, 20 GB of memory and 30 GB of disk.
#
#   bench/state.sh build [DIR]    # builds this checkout, and makes the state in DIR unless it is there: 3 minutes
#   bench/state.sh run [DIR]      # 2 minutes
#   bench/state.sh tree [DIR]     # the tree of 300 GB with 18,000 unfinal full blocks: over 10 minutes, and 90 GB of disk
#
# DIR is /var/tmp/tessel-state unless given. Several checkouts can share it.
set -euo pipefail
bench=$(cd "$(dirname "$0")" && pwd)
step=${1:?say build, run or tree} dir=${2:-/var/tmp/tessel-state}
statebench=$bench/statebench/statebench
tip=(tip --history 0 --interval 100ms --queries 0 --unwind 0)
mkdir -p "$dir"
cd "$dir"
copy=$(mktemp -d "$dir/runXXXX")
trap 'rm -r "$copy"' EXIT

# brief keeps the figures that matter of each line.
brief() {
	grep -E '^(tip|backlog|query) ' |
		grep -oE '^[a-z]+| (disk_reads_per_write|written_mb_per_block|writes_per_s|cpu_s|p50_..|p99_..|max_..|cpu_ms_per_block|peak_rss_mb|roots|pages_mb|undo_mb|blocks_back)=[^ ]+' |
		tr -d '\n' | sed -E 's/_per_(block|write)//g; s/([0-9a-f])(tip|query) /\1; \2 /g'
	echo
}

# cold runs on a linked copy, with so many more MB of memory for the diffs that are made beforehand.
cold() {
	local name=$1 diffs_mb=$2
	shift 2
	rm -f "$copy"/*
	ln state/*.{extents,values,history} "$copy"
	cp state/{*.pages,*.mirror,manifest*} "$copy"
	sync "$copy"/*
	for file in "$copy"/*; do dd if="$file" iflag=nocache count=0 status=none; done
	echo -n "$name: "
	GOMEMLIMIT=$((520 + diffs_mb))MiB "$bench/limited.sh" $((750 + diffs_mb)) taskset -c 0-7 \
		"$statebench" "${tip[@]}" --dir "$copy" --memory-mb 258 --page-cache-mb 200 --huge-mb 90 --kill "$@" | brief
}

case $step in
build)
	go build -C "$bench/statebench" -o "$statebench" .
	if [ ! -e state ]; then
		"$statebench" "${tip[@]}" --dir "$copy/new" --memory-mb 8000 --warmup 0 --blocks 0 --backlog-blocks 17000 --backlog-final --backlog-batch-mb 1500
		"$statebench" "${tip[@]}" --dir "$copy/new" --memory-mb 258 --warmup 2000 --blocks 0
		mv "$copy/new" state
	fi
	;;
run)
	cold peak 0 --warmup 10 --blocks 200
	cold "full, then the peak" 200 --warmup 0 --backlog-blocks 300 --blocks 100
	cold ordinary 100 --warmup 0 --backlog-blocks 1000 --backlog-bytes 131072 --blocks 0
	cold final 400 --warmup 0 --backlog-blocks 500 --backlog-final --backlog-batch-mb 500 --blocks 0
	;;
tree)
	go build -C "$bench/statebench" -o "$copy/model" -ldflags "-X github.com/tessel-network/tessel/internal/storage/statedb.modelScale=32" .
	model=("$copy/model" "${tip[@]}" --dir "$copy/state" --memory-mb 12600 --lag 18000)
	"${model[@]}" --warmup 20400 --blocks 0
	# Block 20,480 ends a span of 4,096, whose history is then merged.
	taskset -c 0-7 "${model[@]}" --warmup 20 --blocks 500 --page-cache-mb 200 --queries 5000 --kill | brief
	;;
esac
