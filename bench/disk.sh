#!/usr/bin/env bash
# Prints the limits of the disk that holds a directory. It needs fio, jq, 1 GB there and half a minute.
#
#   bench/disk.sh DIR
set -euo pipefail
file=$(mktemp "${1:?give a directory on the disk}/fio.XXXXXX")
trap 'rm -f "$file"' EXIT

measure() {
	local what=$1
	shift
	fio --name=disk --filename="$file" --size=1g --direct=1 --runtime=4 --time_based --output-format=json "$@" | jq -r --arg what "$what" '
		.jobs[0] as $job | (if $job.read.iops > 0 then $job.read else $job.write end) as $io |
		"\($what): \($io.iops | round) a second, \($io.bw_bytes / 1e6 | round) MB/s, \(($io.clat_ns.mean + $job.sync.lat_ns.mean) / 1e3 | round) µs each"'
}

measure "writes of 1 MiB" --rw=write --bs=1m --ioengine=psync
measure "the same, each synced" --rw=write --bs=1m --ioengine=psync --fdatasync=1
measure "reads of 8 KiB, 192 at a time" --rw=randread --bs=8k --ioengine=libaio --iodepth=192 --iodepth_batch=96 --iodepth_batch_complete_min=96
measure "the same, one at a time" --rw=randread --bs=8k --ioengine=psync
measure "reads in sequence" --rw=read --bs=512k --ioengine=libaio --iodepth=4
