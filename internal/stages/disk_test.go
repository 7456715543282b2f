package stages_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/internal/stages"
	"github.com/tessel-network/tessel/internal/storage"
	"github.com/tessel-network/tessel/internal/storage/statedb"
)

func TestAStateThatIsEmptiedAtTheStartSaysWhichFileWasAtFault(t *testing.T) {
	for name, damage := range map[string]func(vfs.FS) error{
		"lost": func(fs vfs.FS) error { return fs.Remove("state/manifest") },
		"corrupt": func(fs vfs.FS) error {
			file, err := fs.OpenReadWrite("state/manifest", vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			_, err = file.WriteAt([]byte("damage"), 30)
			return errors.Join(err, file.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld()
			n := start(t, w, stages.Config{})
			n.push(w.grow(w.genesis, 3).after(0)...)
			n.stop()
			if err := errors.Join(damage(n.fs), n.fs.Remove("state/manifest.spare")); err != nil {
				t.Fatal(err)
			}
			n.lose(append(n.filesEndingIn("state", ".pages"), n.filesEndingIn("state", ".mirror")...)...) // which have copies of it
			var log bytes.Buffer
			d, err := storage.OpenState(statedb.Options{FS: n.fs, Dir: "state", Genesis: w.genesis.ref(), Log: slog.New(slog.NewTextHandler(&log, nil))})
			if err != nil {
				t.Fatal(err)
			}
			defer d.Close()
			if d.Head() != w.genesis.ref() || !strings.Contains(log.String(), "level=ERROR") || !strings.Contains(log.String(), "state/manifest") {
				t.Fatalf("the state is at %s, and the log says %q", d.Head(), log.String())
			}
		})
	}
}

// Only the race detector can fail this.
func TestTheHeadAndTheWorkCanBeAskedForWhileTheStateIsEmptied(t *testing.T) {
	d, err := storage.OpenState(statedb.Options{FS: vfs.NewMem(), Dir: "state", Inline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, ask := range []func(){func() { d.Head() }, func() { d.Work() }} {
		asking.Go(func() {
			for ask(); ctx.Err() == nil; {
				ask()
			}
		})
	}
	for range 200 {
		if err := d.Reset(); err != nil {
			t.Fatal(err)
		}
	}
}
