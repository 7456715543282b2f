package statedb

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

type diskWithRoom struct {
	vfs.FS
	freeBytes *int64
}

func (d diskWithRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(*d.freeBytes)}, nil
}

func TestAPlanFitsTheFreeDiskAndSaysWhatIsLacking(t *testing.T) {
	head, free := genesis.grow(seeded(1), 3, modelKeys, 0), int64(1<<40)
	s := openTiny(t, diskWithRoom{vfs.NewMem(), &free}, 1)
	s.Finalize(head.Ref.Height)
	must(t, resume(t, s, head))
	live := s.Stats().LiveBytes
	if p := s.Plan(100); p.SpillBytes != live/2 || p.SpillBlocks == 0 || p.CrampedBytes+p.LackingBytes != 0 {
		t.Errorf("with room for all, a state of %d bytes plans %+v", live, p)
	}
	free = 3 * live
	if p := s.Plan(head.Ref.Height); p.SpillBytes != live/3 || p.CrampedBytes != live || p.LackingBytes != 0 {
		t.Errorf("with little room, a state of %d bytes plans %+v", live, p)
	}
	free = live
	if p := s.Plan(100); p.SpillBytes != 0 || p.LackingBytes < 20*live {
		t.Errorf("with too little, a state of %d bytes plans %+v", live, p)
	}
}
