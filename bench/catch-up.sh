#!/bin/bash
# Runs a catch-up scenario on real processes with the page cache counted in the
# newcomer's memory, and reports that node's CPU and peak disk. Needs root.
#
#   ./catch-up.sh DIR SCENARIO [FLAGS OF tessel-lab run]
set -eu
root=$(dirname "$(realpath "$0")")/.. dir=$1 scenario=$2
shift 2
mkdir -p "$dir" && go -C "$root" build -o "$dir/tessel-lab" ./cmd/tessel-lab
"$dir/tessel-lab" run "$scenario" --backend local --dir "$dir/run" --report "$dir/report.json" \
	--limit-memory "$root/bench/limited.sh" "$@" &
lab=$!
trap 'kill $lab 2>/dev/null || true' EXIT
while kill -0 $lab 2>/dev/null; do
	# The newcomer is the last node, and the only one in a cgroup of its own.
	newcomer=$(ls -dv "$dir"/run/node-*[0-9]/ | tail -1) && pid=$(pgrep -n -P $lab) && grep -q "limited-$pid\|scope" /proc/"$pid"/cgroup &&
		echo "$(date +%s) $(du -smc "$newcomer"state "$newcomer"blocks | cut -f1 | xargs)" \
			"$(awk '{print int(($14 + $15) / 100)}' /proc/"$pid"/stat)" \
			"$(awk '/^(read|write)_bytes/ {print int($2 / 1e6)}' /proc/"$pid"/io | xargs)"
	sleep 1
done >"$dir/samples" 2>/dev/null
awk 'NF == 7 {if ($4 > peak) peak = $4; last = $0} END {split(last, l)
	printf "newcomer state_mib=%d blocks_mib=%d peak_mib=%d cpu_s=%d read_mb=%d written_mb=%d\n", l[2], l[3], peak, l[5], l[6], l[7]}' "$dir/samples"
wait $lab
