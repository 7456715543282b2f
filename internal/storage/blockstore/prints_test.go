package blockstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestASearchOfAVeryLongChainKeepsOnlySoManyPrints(t *testing.T) {
	s := open(t, vfs.NewMem())
	defer s.Close()
	var batch Batch
	for number := range uint64(maxPrintPages + 100) {
		batch.Puts = append(batch.Puts, put(number*pageHeights+1, 0, 1))
	}
	must(t, s.Commit(&batch))
	for range 2 {
		if height, err := s.Find(batch.Puts[0].Header.Hash()); height != 1 || err != nil {
			t.Fatal(height, err)
		}
	}
	if pages := len(s.index.prints); pages > maxPrintPages {
		t.Fatalf("it keeps the prints of %d pages", pages)
	}
}
