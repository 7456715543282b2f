#!/usr/bin/env bash
# Runs one cold node with default settings at the peak, and ends with a table of what it took.
# It needs root, Go, fio, jq, 25 GB of disk and 16 cores.
#
#   bench/peak.sh build [DIR]    # builds this checkout, and makes the state in DIR unless it is there: 7 minutes
#   bench/peak.sh run [DIR]      # builds only if that has not been done
#   bench/peak.sh all [DIR]      # both
#
# DIR is /var/tmp/tessel-peak unless given. Several checkouts can share it, if they can all read its state. The variables:
#
#   RATE=5000 IDLE=200 LOADED=1000  queries a second; blocks without queries, and with. Ten minutes are LOADED=6000
#   STATE_GB=300 MACHINE_GB=16      what the state stands for. 31 times the memory is 1000 and 32
#   RESERVE_MB=0                    850 gives a backlog the reserve that 300 GB has on 16, in which the sweep rests
#   INTERVAL=100ms MBIT=1000        the brief's chain is 2s and 100
#   NODE=0-7 OTHERS=8-LAST          the cores of the node, and of its 12 neighbours and its callers
#   WITHHELD=                       0.5 takes each of the node's cores away for half of the time
#   FIO=1                           0 leaves out the disk's own limits, which take 20 s
#   RELEASE=                        a checkout of 28fb20fa, to be run instead, on a state that it makes itself
#   FLAGS=                          more flags of onenode run
set -euo pipefail
bench=$(cd "$(dirname "$0")" && pwd)
step=${1:?say build, run or all} dir=${2:-/var/tmp/tessel-peak}
onenode=$bench/onenode/onenode
: "${RATE:=5000}" "${IDLE:=200}" "${LOADED:=1000}" "${STATE_GB:=300}" "${MACHINE_GB:=16}" "${INTERVAL:=100ms}" "${MBIT:=1000}"
: "${NODE:=0-7}" "${OTHERS:=8-$(($(nproc --all) - 1))}" "${FIO:=1}" "${FLAGS:=}" "${RELEASE:=}" "${RESERVE_MB:=0}" "${WITHHELD:=}"

# The release has no seams for scaling. So it is built to take the state's share from STATE_BYTES, to read
# past the page cache as it would at full size, and not to see the cgroup, which stands for the machine.
build_release() (
	cd "$RELEASE"
	edited=$(mktemp -d)
	sed -e 's/^\t"context"$/&\n\t"strconv"/' -e '$a func scaledBytes() int { n, _ := strconv.Atoi(os.Getenv("STATE_BYTES")); return n }' \
		-e 's/MemoryBytes: cfg.stateBytes(), PageCacheBytes: [^,]*,/MemoryBytes: scaledBytes(), PageCacheBytes: 1,/' node/node.go >"$edited/node.go"
	sed 's/allowed, _ := memlimit.FromCgroup()/var allowed uint64/' node/runtime.go >"$edited/runtime.go"
	jq -n --arg in "$edited" '{Replace: {"node/node.go": "\($in)/node.go", "node/runtime.go": "\($in)/runtime.go"}}' >"$edited/overlay.json"
	go build -overlay "$edited/overlay.json" -o tessel ./cmd/tessel
	go build -C bench -o "$maker" ./onenode
	rm -r "$edited"
)

if [ "$step" != run ] || [ ! -x "$onenode" ]; then
	go build -C "$bench" -o "$onenode" ./onenode
fi
data=cold maker=$onenode
if [ -n "$RELEASE" ]; then
	RELEASE=$(realpath "$RELEASE")
	data=cold-release maker=$RELEASE/bench/onenode/onenode
	[ "$step" = run ] && [ -x "$maker" ] || build_release
fi
if [ ! -e "$dir/$data/plan.json" ]; then
	rm -rf "${dir:?}/$data"
	mkdir -p "$dir"
	"$maker" prepare "$dir/$data" --history 170000 --windows 8 --full 1500 --future 6300 --state-mb 260
fi
[ "$step" != build ] || exit 0

# The node's other shares and its margin are 820 MB, which does not shrink with the state. A machine of 16 GB leaves them 1,900.
# The state gets its share of the machine, for the keys and values that it will have at the end.
state_mb=$((($(jq .Workload.Keys "$dir/$data/plan.json") + (IDLE + LOADED) * 2520) * 128 / 1000000))
limit=$((820 + RESERVE_MB + state_mb * MACHINE_GB / STATE_GB))
node=("$onenode" scaled --state-gb "$STATE_GB" --machine-gb "$MACHINE_GB" --reserve-mb "$RESERVE_MB")
if [ -n "$RELEASE" ]; then
	# Its default budget gives the state 500 MiB on any machine, and Go 732 more. The rest is page cache.
	share=$(((500 << 20) / 1000 * state_mb / STATE_GB))
	node=(env STATE_BYTES=$share GOMEMLIMIT=$(((732 << 20) + share)) "$RELEASE/tessel")
fi
output=$(mktemp)
trap 'rm -f "$output"' EXIT
[ "$FIO" = 0 ] || "$bench/disk.sh" "$dir" | tee "$output"
status=0
cd "$dir"
# shellcheck disable=SC2086 # FLAGS is several words
unshare -n bash -c 'ip link set lo up && exec "$@"' - taskset -c "$OTHERS" "$onenode" run --cold --neighbours 12 --interval "$INTERVAL" --mbit "$MBIT" \
	--warmup 6 --idle "$IDLE" --loaded "$LOADED" --rate "$RATE" --load-prefix "chrt --fifo 1" \
	--beside "${WITHHELD:+taskset -c $NODE $bench/withhold.py $WITHHELD \$DURATION \$PID}" $FLAGS "$data" \
	"$bench/limited.sh" $limit taskset -c "$NODE" "${node[@]}" 2>&1 | tee -a "$output" || status=$?

[ -z "$RELEASE" ] || echo "state scaled_mb=$((share / 1000000))" >>"$output"
awk -v rate="$RATE" -v limit=$limit -v state="$STATE_GB" -v machine="$MACHINE_GB" '
	/^(idle|loaded|queries|state) / { phase = $1 }
	/^reads of 8 KiB/ { disk = $9 " reads a second" }
	{ for (i = 1; i <= NF; i++) if (split($i, pair, "=") == 2) seen[phase, pair[1]] = pair[2] }
	function row(name, value) { printf "%-52s %s\n", name, value }
	function p99(times, parts) { split(times, parts, "/"); return parts[2] }
	END {
		print "\n" state " GB on " machine ", scaled: " seen["state", "scaled_mb"] " MB for the state, " limit " in all; " rate " queries a second; " disk
		row("blocks answered, without queries; with", seen["idle", "blocks"] "; " seen["loaded", "blocks"])
		row("ms a block, as published", seen["idle", "pace_ms"] "; " seen["loaded", "pace_ms"])
		row("tip lag, ms: p50/p99/worst", seen["idle", "lag"] "; " seen["loaded", "lag"])
		row("last byte to saved", seen["idle", "save"] "; " seen["loaded", "save"])
		row("last byte to answerable", seen["idle", "save_and_root"] "; " seen["loaded", "save_and_root"])
		row("disk reads a write", seen["idle", "disk_reads_per_write"] "; " seen["loaded", "disk_reads_per_write"])
		row("resident at most, MB", seen["idle", "peak_rss_mb"] "; " seen["loaded", "peak_rss_mb"])
		row("answerable_p99_ms, with queries (limit 45)", p99(seen["loaded", "save_and_root"]))
		row("queries_refused (limit 0)", seen["queries", "failed"])
		row("query_p99_ms (limit 5)", p99(seen["queries", "ms"]))
		row("the same: until sent; in the node; until read", p99(seen["queries", "until_sent"]) "; " p99(seen["queries", "in_node"]) "; " p99(seen["queries", "until_read"]))
		row("cpu_ms_per_block, no queries (limit 80; 115 at 2s)", seen["idle", "cpu_ms_per_block"])
		if (seen["queries", "per_s"] > 0)
			row("cpu_us_per_query (limit 70)", int((seen["loaded", "cpu_ms_per_block"] - seen["idle", "cpu_ms_per_block"]) * 1e6 / seen["loaded", "pace_ms"] / seen["queries", "per_s"]))
		row("written_mb_per_block (limit 8)", seen[seen["loaded", "blocks"] ? "loaded" : "idle", "written_mb_per_block"])
	}' "$output"
exit $status
