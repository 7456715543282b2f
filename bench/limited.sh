#!/bin/bash
# Runs a command with its memory, page cache included, limited to so many MB.
# Needs root, and the memory controller of cgroup v1 or v2.
#
#   ./limited.sh MB COMMAND...
set -eu
bytes=$(($1 * 1000000))
shift
if own=$(grep -m1 ':memory:' /proc/self/cgroup); then
	group=/sys/fs/cgroup/memory${own#*:memory:}/limited-$$
	mkdir "$group"
	trap 'rmdir "$group"' EXIT
	echo $bytes >"$group/memory.limit_in_bytes"
	(echo $BASHPID >"$group/cgroup.procs" && exec "$@")
else
	systemd-run --quiet --scope -p MemoryMax=$bytes -p MemorySwapMax=0 "$@"
fi
