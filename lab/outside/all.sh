#!/usr/bin/env bash
# Runs the jobs of jobs.txt whose names match, several at a time and the longest first, and prints one line for each. See README.md.
set -uo pipefail
[ $# -ge 2 ] || { echo "usage: all.sh PROGRAMS AT_A_TIME [REGEXP [OPTIONS OF job.py]]" >&2; exit 2; }
here=$(dirname "$0")
names=$(awk -v only="${3:-.}" '/^[a-z]/ && $1 ~ only { print $3, $1 }' "$here/jobs.txt" | sort -rn | cut -d' ' -f2)
[ -n "$names" ] || { echo "no job matches $3" >&2; exit 2; }
xargs -P "$2" -n 1 "$here/job.py" "${@:4}" "$1" <<<"$names" || exit 1
