#!/usr/bin/env bash
# Runs every job of jobs.txt once, JOBS at a time, and prints one line for each. See README.md.
set -uo pipefail
[[ $# = 3 || $# = 5 && $4 = --only ]] || { echo "usage: all.sh BINARY SEED JOBS [--only REGEXP]" >&2; exit 2; }
here=$(cd "$(dirname "$0")" && pwd) binary=$(realpath "$1") seed=$2 out=${OUT:-$(mktemp -d /tmp/outside.XXXX)}
mkdir -p "$out"
out=$(realpath "$out")
export here binary seed out

# A job's seed is SEED plus its line's place, so --only does not change it.
job() {
	local name=$2 own=$((seed + $1)) program=$3 began=$SECONDS verdict=pass detail=
	shift 3
	local words=("${@/#DIR/$out/$name}")
	timeout -k 20 900 python3 -B "$here/$program" "$binary" "${words[@]}" --seed $own >"$out/$name.txt" 2>&1 </dev/null || verdict=FAIL
	if grep -q '^Traceback' "$out/$name.txt"; then
		verdict=FAIL detail="an exception in the check; "
	fi
	if [ $verdict = FAIL ]; then
		detail+=$(grep -E '^(broken:|violations|MISSED)' "$out/$name.txt" | tr '\n' ' ' | cut -c1-300)
	else
		rm -rf "${out:?}/$name"
	fi
	printf '%s %-18s seed %d %4d s %s\n' $verdict "$name" $own $((SECONDS - began)) "$detail" | tee -a "$out/summary"
}
export -f job

: >"$out/summary"
awk -v only="${5:-.}" -v full="${FULL:-}" '/^[a-z]/ { if (full) gsub(/ --(seconds|history|size) [0-9]+/, ""); if ($1 ~ only) print n + 0, $0; n++ }' "$here/jobs.txt" | xargs -r -P "$3" -L 1 bash -c 'job "$@"' job
echo "$(grep -c ^pass "$out/summary") of $(wc -l <"$out/summary") passed; the output, and the logs of those that failed, are in $out"
[ -s "$out/summary" ] && ! grep -q ^FAIL "$out/summary"
