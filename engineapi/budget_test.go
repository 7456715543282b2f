package engineapi

import (
	"runtime"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/crypto"
)

func TestTheReadsOfAMixedBatchEndAtGethsLimitAndItsTransactionIsStillAnswered(t *testing.T) {
	r := newProxyRig(t)
	reply, err := r.byHTTP(t, batchOf(5, callOf("eth_getCode", ""), callOf(sendMethod, `"0x01"`)))
	check(t, err)
	if cut := strings.Count(reply, "-32003"); cut != 2 || !strings.Contains(reply, crypto.Keccak256Hash([]byte{1}).Hex()) {
		t.Errorf("%d reads were cut from a reply of %d bytes, which ends with %s", cut, len(reply), reply[len(reply)-200:])
	}
}

func TestABatchOfTooManyCallsIsRefusedBeforeTheyAreDecoded(t *testing.T) {
	text := []byte(batchOf(1_000_000, "{}"))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	m := parse(text)
	runtime.ReadMemStats(&after)
	if took := after.TotalAlloc - before.TotalAlloc; m.err == nil || took > uint64(len(text)) {
		t.Errorf("%d bytes took %d to parse, and gave %v", len(text), took, m.err)
	}
}

func TestLargeRequestsAreRefusedOnceOthersHoldTheMemoryAndSmallOnesAreNot(t *testing.T) {
	r := newProxyRig(t)
	others := []*hold{{account: &account{budget: &r.budget}}, {account: &account{budget: &r.budget}}}
	for _, held := range others {
		held.grow(sharedBytes / len(others))
	}
	small := callOf(sendMethod, `"0x01"`)
	large := small + strings.Repeat(" ", 1<<20)
	expect := func(message, want string) {
		t.Helper()
		if reply, err := r.byHTTP(t, message); !strings.Contains(reply, want) {
			t.Errorf("%d bytes got %s, %v; want %s in it", len(message), reply, err, want)
		}
	}
	expect(large[:4*freeBytes], "-32005")
	r.expectTaken(t)
	expect(small, "result")
	others[0].release()
	for range 20 { // which would not fit unless each gave its memory back
		expect(large, "result")
	}
}
