package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/util/testmark"
)

const churnKeys, churnWrites, churnValueBytes = 1000, 100, 10_000

// churn is a state of 10 MB of which each block overwrites a tenth. Its upkeep runs only when the test says.
type churn struct {
	*testing.T
	store  *Store
	blocks int
}

func newChurn(t *testing.T) *churn {
	l := defaultLimits
	l.segmentBytes, l.spareBytes = 1<<20-128<<10, 0
	s, err := open(Options{FS: vfs.NewMem(), Dir: "state", Workers: 1}, l)
	must(t, err)
	s.upkeep.stop()
	t.Cleanup(func() { s.Close() })
	return &churn{T: t, store: s}
}

func (c *churn) nextDiff() *chain.Diff {
	c.blocks++
	value := bytes.Repeat([]byte{byte(c.blocks)}, churnValueBytes)
	first := c.blocks * churnWrites
	if c.blocks > 1 { // the first block's keys keep the oldest records alive
		first = 2*churnWrites + first%(churnKeys-churnWrites)
	}
	return puts(first, churnWrites, func(int) []byte { return value })
}

func (c *churn) clean() { must(c, c.store.upkeep.cleaner.run(nil)) }

// settle makes the head final and durable, and fails if the tree's log has grown beyond a size.
func (c *churn) settle(limitBytes int64) {
	c.store.Finalize(c.store.Head().Height)
	must(c, c.store.Flush())
	if bytes := c.store.tree.diskBytes(); bytes > limitBytes {
		c.Fatalf("at height %d the log has %d bytes, for %d that are live", c.store.Head().Height, bytes, c.store.Stats().LiveBytes)
	}
}

func TestCleaningThatGoesWithASupersededAttemptIsDoneAgain(t *testing.T) {
	testmark.Slow(t)
	c := newChurn(t)
	for range 60 {
		c.store.Speculate(1, puts(2*churnKeys, 1, func(int) []byte { return []byte("superseded") }).Bytes())
		c.clean()
		produce(t, c.store, c.nextDiff())
		c.settle(5 * churnKeys * churnValueBytes)
	}
}

func TestCleaningThatGoesWithAReplacedHeadIsDoneAgain(t *testing.T) {
	testmark.Long(t)
	c, twin := newChurn(t), openDefault(t, Options{Inline: true})
	for height := uint64(1); height <= 120; height++ {
		diff := c.nextDiff()
		block := Block{chain.Ref{Height: height}, produce(t, twin, diff), diff}
		twin.Finalize(height)
		branch, err := c.store.Fork(height - 1)
		must(t, err)
		must(t, branch.Apply(t.Context(), Each(block)))
		c.clean()
		must(t, branch.Commit())
		c.settle(10 * churnKeys * churnValueBytes)
	}
}

// nearlyFull is a disk that always reports the same few free bytes.
type nearlyFull struct{ vfs.FS }

func (nearlyFull) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 4 << 20}, nil
}

func TestCleaningThatAWindowHasNoRoomForIsDoneBeforeTheNext(t *testing.T) {
	testmark.Long(t)
	for _, spilled := range []bool{false, true} {
		c, twin := newChurn(t), openDefault(t, Options{Inline: true})
		c.store.fs = nearlyFull{c.store.fs}
		for height := uint64(1); height <= 100; height++ {
			diff := c.nextDiff()
			blocks := Each(Block{chain.Ref{Height: height}, produce(t, twin, diff), diff})
			twin.Finalize(height)
			c.store.Finalize(height)
			if spilled {
				must(t, c.store.ApplySpilled(t.Context(), blocks, height, func(float64) {}))
			} else {
				must(t, c.store.Apply(t.Context(), blocks))
			}
			c.settle(2*churnKeys*churnValueBytes + graceBytes)
		}
	}
}

// boundedDisk has room for so many bytes of one store.
type boundedDisk struct {
	vfs.FS
	store *Store
	bytes int64
}

func (d boundedDisk) free() int64 { return d.bytes - d.store.Stats().DiskBytes }

func (d boundedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(max(d.free(), 0))}, nil
}

// checkpointsOn follows the tip on a disk of some size, and counts the checkpoints that it makes.
func checkpointsOn(t *testing.T, diskBytes int64) (count int) {
	c := newChurn(t)
	disk := boundedDisk{c.store.fs, c.store, diskBytes}
	c.store.fs = disk
	for range 40 {
		before := c.store.Durable()
		c.store.Finalize(c.store.Head().Height + 1)
		produce(t, c.store, c.nextDiff())
		c.clean()
		if disk.free() < 0 {
			t.Fatalf("at height %d the disk of %d bytes is full: %+v", c.store.Head().Height, diskBytes, c.store.Stats())
		}
		if c.store.Durable() != before {
			count++
		}
	}
	return count
}

func TestCleanedSegmentsDoNotWaitForACheckpointWhileTheDiskFills(t *testing.T) {
	testmark.Slow(t)
	cramped, ample := checkpointsOn(t, 3*churnKeys*churnValueBytes), checkpointsOn(t, 1<<40)
	if ample > cramped/2 {
		t.Errorf("%d checkpoints on an ample disk, and %d on a cramped one", ample, cramped)
	}
}
