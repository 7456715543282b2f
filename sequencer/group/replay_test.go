package group

import (
	"testing"
	"time"
)

func newInbox() *inbox {
	in := &inbox{completed: make(chan struct{}), bursts: &bursts{pacer: newPacer(nil)}}
	in.key.Store(newInboxKey())
	return in
}

// firstPiece is a datagram of the nth parcel.
func firstPiece(key *inboxKey, n int) []byte {
	return newParcel(parcelID{byte(n), byte(n >> 8), byte(n >> 16)}, 1).seal(nil, key.sealer, 0)
}

func TestReplayedDatagramsPushNoParcelOut(t *testing.T) {
	for _, earlier := range []int{2 * maxParcels, idsPerKey} {
		in := newInbox()
		recorded := in.key.Load()
		for n := range earlier {
			in.open(firstPiece(recorded, 1+n))
		}
		in.open(firstPiece(in.key.Load(), 0))
		for n := range 2 * maxParcels {
			in.open(firstPiece(recorded, 1+n))
		}
		if kept, ids := in.find(new(parcelID)[:]) != nil, len(in.key.Load().seen); !kept || ids >= idsPerKey {
			t.Errorf("after %d parcels it remembers %d, and keeps the new one: %t", earlier, ids, kept)
		}
	}
}

func TestAReplayedRequestDrawsNoRepair(t *testing.T) {
	in, sent := newInbox(), &burst{id: parcelID{1}}
	in.bursts.receivers = map[string]*receiver{"member": {kept: []*burst{sent}}}
	for range maxRepairs {
		sent.sentAt = time.Now()
		in.open(arrival{id: parcelID{2}, index: requestIndex, length: 1, piece: sent.id[:]}.seal(nil, in.key.Load().sealer))
	}
	if repairs := len(in.bursts.queue); repairs != 1 {
		t.Errorf("one request has drawn %d repairs", repairs)
	}
}
