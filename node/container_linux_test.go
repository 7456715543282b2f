package node

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/fstest"
)

// The test runs itself again, in a root that holds only the kernel's files about a container.
func TestAContainersLimitIsFoundThoughItsPathHasColons(t *testing.T) {
	const rootVariable, group = "TEST_CONTAINER_ROOT", "/pods.slice:cri-containerd:1"
	if root := os.Getenv(rootVariable); root != "" {
		must(t, syscall.Chroot(root))
		if got := new(Config).systemBytes(); got != 200<<20 {
			t.Errorf("it found %d MiB", got>>20)
		}
		return
	}
	root := t.TempDir()
	must(t, os.CopyFS(root, fstest.MapFS{
		"proc/self/cgroup":                      {Data: []byte("0::" + group + "\n")},
		"proc/self/mountinfo":                   {Data: []byte("30 20 0:26 / /sys/fs/cgroup rw - cgroup2 cgroup2 rw\n")},
		"sys/fs/cgroup" + group + "/memory.max": {Data: []byte("209715200\n")},
	}))
	again := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), rootVariable+"="+root)
	if os.Getuid() != 0 { // only root can change the root
		again.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWUSER, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}}
	}
	if out, err := again.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}
