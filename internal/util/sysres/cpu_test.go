package sysres

import (
	"testing"
	"testing/fstest"
	"time"
)

func TestEveryWayOfBeingDeniedACoreIsCounted(t *testing.T) {
	for name, c := range map[string]struct {
		files map[string]string
		want  CPU
	}{
		"another system": {},
		"a machine": {map[string]string{
			"proc/stat": "cpu  1 2 3 400 500 6 7 80 0 0\ncpu0 1 1 1 1 1 1 1 1\n", "proc/self/task/7/schedstat": "10 200 3\n", "proc/self/task/8/schedstat": "30 400 3\n",
		}, CPU{Ran: 40, Queued: 600, Busy: 19, Stolen: 80}},
		"version 2, with the quota on an ancestor": {map[string]string{
			"proc/self/cgroup": "0::/a/b\n", "proc/self/mountinfo": "30 20 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n",
			"sys/fs/cgroup/a/b/cpu.max": "max 100000\n",
			"sys/fs/cgroup/a/cpu.max":   "25000 50000\n", "sys/fs/cgroup/a/cpu.stat": "nr_periods 90\nnr_throttled 40\n",
			"sys/fs/cgroup/cpu.max": "400000 100000\n",
		}, CPU{QuotaCores: 0.5, Throttled: 2 * time.Second}},
		"version 1": {map[string]string{
			"proc/self/cgroup": "2:cpu,cpuacct:/a\n", "proc/self/mountinfo": "31 20 0:27 / /sys/fs/cgroup/cpu rw - cgroup cgroup rw,cpu,cpuacct\n",
			"sys/fs/cgroup/cpu/cpu.cfs_quota_us": "-1\n", "sys/fs/cgroup/cpu/cpu.cfs_period_us": "100000\n",
			"sys/fs/cgroup/cpu/a/cpu.cfs_quota_us": "200000\n", "sys/fs/cgroup/cpu/a/cpu.cfs_period_us": "100000\n", "sys/fs/cgroup/cpu/a/cpu.stat": "nr_throttled 3\n",
		}, CPU{QuotaCores: 2, Throttled: 300 * time.Millisecond}},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := ReadCPU(root); got != c.want {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
