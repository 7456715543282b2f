package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/storage/statefile"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
)

// crampedDisk says that it has half a GiB free.
type crampedDisk struct{ vfs.FS }

func (crampedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 29, TotalBytes: 1 << 40}, nil
}

func TestAScanOrACopyThatAFullDiskEndsSaysSoAndLeavesNoFile(t *testing.T) {
	testmark.Slow(t)
	cfg := config(crampedDisk{vfs.NewMem()})
	cfg.Submit, cfg.AllowStaleStart = "127.0.0.1:0", true
	c := newOutsideChain(t, run(t, cfg))
	c.growTo(500) // a state of several chunks and pages
	c.finalize(500)
	moveOn := func() {
		for range 2 { // the node looks at its holds when its head moves
			c.growTo(len(c.headers))
			c.finalize(len(c.headers) - 1)
		}
	}
	_, scanErr := scanAll(t, c.source, api.Finalized, moveOn)

	own, dir, at := client.New(c.source.SubmitURL()), t.TempDir(), c.source.head()
	defer own.Close()
	_, saveErr := statefile.Save(t.Context(), filepath.Join(dir, "state"), at, func(p proof.Prefix) (*proof.Chunk, error) {
		defer moveOn()
		_, chunk, err := own.HeldStateChunk(t.Context(), api.AtHash(at.Hash()), p)
		return chunk, err
	}, func(float64) {})
	for _, err := range []error{scanErr, saveErr} {
		if !errors.Is(err, api.ErrPruned) || !strings.Contains(fmt.Sprint(err), "too little disk") {
			t.Error("it gave", err)
		}
	}
	if left, err := os.ReadDir(dir); err != nil || len(left) > 0 {
		t.Error("it has left", left, err)
	}
}
