#!/usr/bin/env bash
# Runs scenarios/whole-job.yaml with the cold node alone on the disk, and every other directory in memory.
# It needs root, Go, jq, 32 cores, 80 GB of memory and 10 GB of disk.
#
#   bench/whole-job.sh build
#   bench/whole-job.sh run SEED [DIR]
#
# DIR, on the disk, is /var/tmp/tessel-whole-job unless given. It keeps the report and the logs, under the seed. The variables:
#
#   RELEASE=       a checkout of 28fb20fa, whose nodes and signers run instead. It cannot rotate a key while it runs, so that is left out
#   SCENARIO=      another scenario
#   COLD= OTHERS=  the cores of the cold node and of all else, such as 24-31 and 0-23. By default they share
#   FLAGS=         more flags of tessel-lab run
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
all=0-$(($(nproc --all) - 1))
: "${COLD:=$all}" "${OTHERS:=$all}" "${FLAGS:=}" "${RELEASE:=}" "${SCENARIO:=$root/scenarios/whole-job.yaml}"
lab=$(realpath "${RELEASE:-$root}")/bin/tessel-lab
memory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$memory"' EXIT

# The release's lab cannot give a group a history, break its leader or have it unwind. So this one is built
# on the release's code, less the calls that the release lacks, and with the seam that sets a state's memory.
build_release() {
	cp -r "$RELEASE/." "$memory"
	cd "$root"
	cp -r --parents cmd/tessel-lab/real.go lab/{check,faultfs,labnode,local,record,report,scenario,steps} lab/netem/door.go lab/signer/{keys,slots}.go "$memory"
	cd "$memory"
	sed -i '/tessel\/segment"/d; s/run := segment.RunOf(h); run.Count/run := h; run.Segments/' lab/check/blocks.go
	sed -i '/AddRules/d; /genesis := NetworkOf/,/genesis.With/d' lab/signer/keys.go
	sed -i 's/s.SubmitRules(.*)/errors.ErrUnsupported/' lab/labnode/signer.go
	sed -i 's/scenario.UsualDegree/8/' lab/sim/sim.go
	sed -i 's/, o.Grant = \(.*\), nil/ = \1/' lab/labnode/process.go
	sed -i 's|^\t".*/jsonrpc"|&\n\t"github.com/tessel-network/tessel/internal/storage/statedb"|; s/^\tFS vfs.FS/&\n\tState func(*statedb.Options)/' internal/seams/seams.go
	sed -i 's/^\tif err := stages.CheckTerms/\tif adjust := seams.Of(cfg).State; adjust != nil { adjust(\&state) }\n&/' node/node.go
	go build -o "$lab" ./cmd/tessel-lab
}

# seal prints the median, p99 and worst of one of the times that the signers logged for each block.
seal() {
	grep -h ' sealed ' "$out"/*.log | grep -o " $1=[^ ]*" | awk -F= '{ print $2 * ($2 ~ /ms/ ? 1 : $2 ~ /[0-9]s/ ? 1000 : $2 ~ /ns/ ? 1e-6 : 1e-3) }' | sort -g |
		awk -v name="$2" '{ ms[NR] = $1 } END { printf "%s, ms: p50 %.1f, p99 %.1f, max %.1f\n", name, ms[int(NR * 0.5) + 1], ms[int(NR * 0.99) + 1], ms[NR] }'
}

run() {
	out=$(realpath -m "${2:-/var/tmp/tessel-whole-job}/$1${RELEASE:+-release}")
	mkdir -p "$out"
	sed "${RELEASE:+/do: rotate/d}" "$SCENARIO" >"$out/whole-job.yaml"
	cd "$out"
	status=0
	printf '#!/bin/sh\nexec taskset -c %s "%s" "$@"\n' "$COLD" "$root/bench/limited.sh" >limited
	chmod +x limited
	# shellcheck disable=SC2086 # FLAGS is several words
	taskset -c "$OTHERS" "$lab" run whole-job.yaml --backend local --seed "$1" --dir "$memory" --cold-dir cold --limit-memory "$out/limited" \
		$FLAGS --report report.json --record record || status=$?
	find "$memory" cold -maxdepth 1 -type f -exec cp {} . \;
	rm -r cold
	seal late "from a block's time to the call of Seal"
	seal signing "from the call of Seal to the signing"
	seal confirming "from the signing to the commit"
	exit $status
}

case ${1:-} in
build) if [ -n "$RELEASE" ]; then build_release; else go build -C "$root" -o "$lab" ./cmd/tessel-lab; fi ;;
run) run "${2:?give a seed}" "${3:-}" ;;
*) echo "say build or run" >&2 && exit 2 ;;
esac
