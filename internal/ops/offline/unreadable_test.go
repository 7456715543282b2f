package offline

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The command's exit code depends on it.
func TestAToolThatFailsOnABadSectorOfTheStateNamesTheDisksError(t *testing.T) {
	for _, name := range []string{"manifest|pages|mirror", "history", "values"} {
		d, _, _ := synced(t)
		must(t, d.Close())
		o := d.Options
		o.ReadOnly = true
		o.FS = errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			reads := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if reads && strings.HasPrefix(op.Path, "state/") && regexp.MustCompile(name).MatchString(op.Path) {
				return syscall.EIO
			}
			return nil
		}))
		d, err := Open(o)
		if err == nil {
			if err = d.StateDamage(); err == nil {
				_, err = d.checkState(t.Context())
			}
			d.Close()
		}
		if !errors.Is(err, syscall.EIO) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnImportThatMeetsABadSectorOfTheStateNamesTheDisksError(t *testing.T) {
	from, _, file := syncedTo(t, 80)
	d := open(t, vfs.NewMem())
	wantImport(t, d, export(t, from, 1, 60), 60, "")
	must(t, d.Close())
	d = open(t, errorfs.Wrap(d.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, "state/0") {
			return syscall.EIO
		}
		return nil
	})))
	if _, err := d.Import(t.Context(), bytes.NewReader(file)); !errors.Is(err, syscall.EIO) || !errors.Is(err, errNeedsNode) {
		t.Fatal(err)
	}
}
