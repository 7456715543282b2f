package journal_test

import (
	"errors"
	"fmt"
	"log"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/sequencer/journal"
)

// Of two entries that name the same predecessor, only the first is taken.
func Example() {
	j, err := journal.Open(vfs.NewMem(), "/", network.Genesis)
	if err != nil {
		log.Fatal(err)
	}
	entry := journal.Entry{After: j.State().End, MoveTo: block0}
	fmt.Println(j.Append(entry))
	fmt.Println(errors.Is(j.Append(entry), journal.ErrRejected))
	// Output:
	// <nil>
	// true
}
