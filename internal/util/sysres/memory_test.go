package sysres

import (
	"reflect"
	"testing"
	"testing/fstest"
)

func TestEveryLimitFromTheProcessUpIsFound(t *testing.T) {
	const v2, v1 = "30 20 0:26 / /sys/fs/cgroup rw shared:4 - cgroup2 cgroup2 rw\n", "31 20 0:27 /docker/a /sys/fs/cgroup/memory rw - cgroup cgroup rw,memory\n"
	for name, c := range map[string]struct {
		files map[string]string
		want  Reading
	}{
		"another system": {},
		"a machine": {map[string]string{
			"proc/meminfo": "MemTotal: 16 kB\nMemFree: 1 kB\nMemAvailable: 10 kB\n", "proc/self/status": "VmRSS:\t5 kB\nRssAnon:\t 3 kB\n",
		}, Reading{Own: 3 << 10, Machine: Pool{16 << 10, 6 << 10}}},
		"version 2, with a colon in the path": {map[string]string{
			"proc/self/cgroup": "0::/a/b:1/c\n", "proc/self/mountinfo": "a line that is odd\n" + v2,
			"sys/fs/cgroup/a/b:1/c/memory.max": "max\n", "sys/fs/cgroup/a/b:1/c/memory.high": "700\n", "sys/fs/cgroup/a/b:1/c/memory.current": "600\n",
			"sys/fs/cgroup/a/b:1/c/memory.stat": "anon 100\ninactive_file 300\nactive_file 150\n",
			"sys/fs/cgroup/a/b:1/memory.max":    "max\n",
			"sys/fs/cgroup/a/memory.max":        "900\n", "sys/fs/cgroup/a/memory.high": "1000\n", "sys/fs/cgroup/a/memory.current": "800\n",
		}, Reading{Groups: []Pool{{700, 150}, {900, 800}}}},
		"version 2, in a namespace": {map[string]string{
			"proc/self/cgroup": "0::/\n", "proc/self/mountinfo": v2, "sys/fs/cgroup/memory.max": "500\n",
		}, Reading{Groups: []Pool{{500, 0}}}},
		"version 1, below an ancestor that is out of sight": {map[string]string{
			"proc/self/cgroup": "5:cpu:/other\n4:memory:/docker/a\n0::/\n", "proc/self/mountinfo": v1,
			"sys/fs/cgroup/memory/memory.limit_in_bytes": "9223372036854771712\n", "sys/fs/cgroup/memory/memory.usage_in_bytes": "300\n",
			"sys/fs/cgroup/memory/memory.stat": "active_file 1\nhierarchical_memory_limit 400\ntotal_active_file 100\n",
		}, Reading{Groups: []Pool{{400, 200}}}},
	} {
		root := fstest.MapFS{}
		for path, text := range c.files {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := Read(root); !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: %+v", name, got)
		}
	}
}
