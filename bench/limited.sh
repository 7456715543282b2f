#!/bin/bash
# Becomes a command whose memory, page cache included, is limited to so many MB.
# Needs root. The cgroup is made inside the caller's own, and goes when the
# command ends.
#
#   ./limited.sh MB COMMAND...
set -eu
bytes=$(($1 * 1000000))
shift
own=$(grep -m1 ':memory:' /proc/self/cgroup) || # cgroup v2
	exec systemd-run --quiet --scope -p MemoryMax=$bytes -p MemorySwapMax=0 "$@"
group=/sys/fs/cgroup/memory${own#*:memory:}/limited-$$
mkdir "$group"
setsid -f sh -c "tail --pid=$$ -s 0.1 -f /dev/null; rmdir '$group'" </dev/null &>/dev/null
echo $bytes >"$group/memory.limit_in_bytes"
echo $$ >"$group/cgroup.procs"
exec "$@"
