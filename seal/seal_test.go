package seal_test

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

var network = refchain.NewNetwork(1)

func draft(writes ...chain.Write) seal.Draft {
	diff := chain.NewDiff(writes)
	return seal.Draft{Parent: network.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff}
}

func TestASealedBlockExtendsItsParent(t *testing.T) {
	sequencer := seal.Sequencer{Key: network.SequencerKey, Now: func() time.Time { return time.UnixMilli(42) }}
	d := draft(chain.Write{Key: []byte("k"), Value: []byte("v")})
	d.AddWeight = 3
	block, err := sequencer.Seal(d)
	if err != nil {
		t.Fatal(err)
	}
	if err := network.Genesis.VerifyHeader(block.Header); err != nil {
		t.Error(err)
	}
	if h := block.Header; int(h.Segments) != len(block.Segments) || h.Attempt != block.Segments[0].Attempt {
		t.Error("the header does not name the block's segments")
	}
	if h := block.Header; h.Height != 1 || h.Weight != 3 || h.TimeMs != 42 || h.Parent != d.Parent.Hash() {
		t.Errorf("sealed %+v", h.Fields)
	}
}

func TestAnInvalidDraftIsNotSealed(t *testing.T) {
	twice := chain.Write{Key: []byte("k"), Value: []byte("v")}
	if _, err := (seal.Sequencer{Key: network.SequencerKey}).Seal(draft(twice, twice)); !errors.Is(err, chain.ErrInvalid) {
		t.Fatalf("got %v", err)
	}
}

func TestFinalityOnlyMovesUp(t *testing.T) {
	watcher := seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey}
	final := chain.Ref{Height: 5, Hash: chain.Hash{1}}
	for range 2 {
		certificate, err := watcher.Finalize(final)
		if err != nil || network.Genesis.VerifyCertificate(certificate) != nil {
			t.Fatalf("no good certificate: %v", err)
		}
	}
	for _, conflict := range []chain.Ref{{Height: 5, Hash: chain.Hash{2}}, {Height: 4}} {
		if _, err := watcher.Finalize(conflict); err == nil {
			t.Errorf("signed %s after %s", conflict, final)
		}
	}
}

func TestASealedBlocksSegmentsAreSignedAndMakeIt(t *testing.T) {
	workload := refchain.New(1, refchain.Reference)
	d := draft()
	d.Body, d.Diff = workload.Next(refchain.Full)
	sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(d)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := segment.Assemble(sealed.Header, sealed.Segments); err != nil || int(sealed.Header.Segments) != len(sealed.Segments) {
		t.Fatalf("the header counts %d of %d segments: %v", sealed.Header.Segments, len(sealed.Segments), err)
	}
	for i, s := range sealed.Segments {
		want := segment.ID{Attempt: sealed.Header.Attempt, Index: uint16(i)}
		if err := s.Verify(network.Genesis); err != nil || s.ID != want || s.Parent != d.Parent.Ref() {
			t.Errorf("segment %d is %+v: %v", i, s.Fields, err)
		}
	}
}

func TestAnotherSignerMakesSegmentsOfAnyBlockAndTheSameOfAnEncryptedOne(t *testing.T) {
	now := time.UnixMilli(1e12)
	first := seal.Sequencer{Key: network.SequencerKey, Now: func() time.Time { now = now.Add(37 * time.Millisecond); return now }}
	d, workload := draft(), refchain.New(1, refchain.Reference)
	d.Body, d.Diff = workload.Next(refchain.Sized(chain.MaxPayloadBytes))
	d.Challenge[0] = 1
	for _, d.Encrypted = range []bool{false, true} {
		sealed, err := first.Seal(d)
		if err != nil {
			t.Fatal(err)
		}
		again, err := seal.Sequencer{Key: network.SequencerKey}.Segments(sealed.Block)
		if err != nil || reflect.DeepEqual(again, sealed.Segments) != d.Encrypted {
			t.Errorf("encrypted: %v; %d segments for the first %d: %v", d.Encrypted, len(again), len(sealed.Segments), err)
		}
		if _, err := segment.Assemble(sealed.Header, again); err != nil {
			t.Error(err)
		}
	}
}

func TestTheHashOfAnEncryptedBlockCannotBeWorkedOutFromAGuessAndItsSegments(t *testing.T) {
	sequencer := seal.Sequencer{Key: network.SequencerKey, Now: func() time.Time { return time.UnixMilli(1e12) }}
	d := draft()
	d.Encrypted = true
	one, err := sequencer.Seal(d)
	two, other := sequencer.Seal(d)
	if err != nil || other != nil {
		t.Fatal(err, other)
	}
	if h := one.Header; h.Hash() == two.Header.Hash() || one.Segments[0].Attempt == h.Attempt || one.Segments[0].Attempt != segment.RunOf(h).Attempt {
		t.Errorf("one draft made the blocks %s and %s; the salt is %d, and the segments' attempt %d", h.Ref(), two.Header.Ref(), h.Attempt, one.Segments[0].Attempt)
	}
}

func TestAnUncodedBlockHasNoSegmentsAndNamesNone(t *testing.T) {
	d := draft()
	d.Uncoded = true
	for _, d.Encrypted = range []bool{false, true} {
		sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(d)
		if err != nil || len(sealed.Segments) > 0 || segment.RunOf(sealed.Header) != (segment.Run{}) {
			t.Errorf("encrypted: %v; it made %+v: %v", d.Encrypted, sealed, err)
		}
	}
}
