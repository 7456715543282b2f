package blockstore

import (
	"context"
	"errors"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/chain"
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
		if height, err := s.Find(batch.Puts[0].Header.Hash(), nil); height != 1 || err != nil {
			t.Fatal(height, err)
		}
	}
	if pages := len(s.index.prints); pages > maxPrintPages {
		t.Fatalf("it keeps the prints of %d pages", pages)
	}
}

// pagesReadForAnUnknownHash counts them in a second search, of a chain with so many pages, which its caller ends after the most.
func pagesReadForAnUnknownHash(t *testing.T, pages, most uint64) (read uint64, err error) {
	s := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".page") {
			atomic.AddUint64(&read, 1)
		}
		return nil
	})))
	for first := uint64(0); first < pages; first += 100 {
		var batch Batch
		for number := first; number < min(first+100, pages); number++ {
			batch.Puts = append(batch.Puts, put(number*pageHeights+1, 0, 1))
		}
		must(t, s.Commit(&batch))
	}
	must(t, s.Close())
	s = open(t, s.logs.fs)
	defer s.Close()
	for range 2 {
		atomic.StoreUint64(&read, 0)
		_, err = s.Find(chain.Hash{1}, func() error {
			if atomic.LoadUint64(&read) >= most {
				return context.Canceled
			}
			return nil
		})
	}
	return atomic.LoadUint64(&read), err
}

func TestASearchForAnUnknownHashReadsNoPageOfTheLastTenMillionBlocks(t *testing.T) {
	if read, err := pagesReadForAnUnknownHash(t, maxPrintPages+500, math.MaxUint64); read > 500 || !errors.Is(err, ErrNotFound) {
		t.Errorf("it has read %d pages: %v", read, err)
	}
}

func TestASearchThatItsCallerEndsDoesNotCallTheHashUnknown(t *testing.T) {
	if read, err := pagesReadForAnUnknownHash(t, maxPrintPages+500, 64); read > 64 || !errors.Is(err, context.Canceled) {
		t.Errorf("it has read %d pages: %v", read, err)
	}
}
