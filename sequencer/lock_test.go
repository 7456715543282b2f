package sequencer_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestAJournalIsLockedUnderAnyOfItsNames(t *testing.T) {
	testmark.Slow(t)
	r, journal, link := newRestartRig(t), t.TempDir(), filepath.Join(t.TempDir(), "link")
	r.must(os.Symlink(journal, link))
	r.must(r.openSigner(journal))
	if r.openSigner(link) == nil {
		t.Error("a second sequencer has opened the journal through a link")
	}
}
