package jsonrpc

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

func TestACrowdThatNeverReadsOnlyDelaysOneWhoComesAmidIt(t *testing.T) {
	testmark.Slow(t)
	const half = 120
	f := cramped(t)
	f.server.timeout = defaultTimeout // as on --rpc
	for i := range byte(half) {
		f.ask(2+i, "block", "null")
	}
	f.awaitCrowd(half)
	honest := f.ask(1, "block", "null")
	for i := range byte(half) {
		f.ask(2+half+i, "block", "null")
	}
	if _, reply := f.exchange(honest, ""); !strings.Contains(reply, "result") {
		t.Errorf("it got %.200s", reply)
	}
}
