package rpc_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/segment"
)

// inTwoSegments signs a first block whose second segment replaces its first's write.
func inTwoSegments(r *rig, key ed25519.PrivateKey) *seal.Sealed {
	contents := []segment.Content{
		{Writes: chain.Write{Key: []byte("k"), Value: []byte("old")}.Append(nil)},
		{Writes: chain.Write{Key: []byte("k"), Value: []byte("new")}.Append(nil)},
	}
	d := seal.Draft{Parent: network.Genesis.Block().Header, StateRoot: proof.Root(map[string][]byte{"k": []byte("new")}), Uncoded: true}
	d.Body, d.Diff = segment.Join(contents)
	fields := d.Fields()
	fields.Attempt, fields.Segments = 7, 2
	segments, err1 := seal.SignSegments(fields.Network, key, segment.Fields{ID: segment.ID{Attempt: 7}, Parent: d.Parent.Ref()}, contents)
	block, err2 := d.Sign(fields, network.SequencerKey)
	r.check(errors.Join(err1, err2))
	return &seal.Sealed{Block: block, Segments: segments}
}

func TestAHeaderIsEnoughOnceAllItsSegmentsAreSubmitted(t *testing.T) {
	r := start(t)
	sealed := inTwoSegments(r, network.SequencerKey)
	r.check(r.signer.SubmitSegment(t.Context(), sealed.Segments[0]))
	if err := r.signer.SubmitHeader(t.Context(), sealed.Header); !errors.Is(err, api.ErrUnknown) {
		t.Fatalf("with a segment missing: %v", err)
	}
	r.check(r.signer.Call(t.Context(), "tessel_submitSegment", params{"segment": chain.Bytes(sealed.Segments[1].Encode())}, nil))
	r.check(r.signer.SubmitHeader(t.Context(), sealed.Header))
	r.await("the block", func(s api.Status) bool { return s.Head == sealed.Header.Ref() })
}

func TestABlockWhoseSegmentsAreRefusedIsHandedOverWhole(t *testing.T) {
	r := start(t)
	sealed := inTwoSegments(r, network.FinalityKey)
	if err := r.signer.SubmitSegment(t.Context(), sealed.Segments[0]); !errors.Is(err, api.ErrRejected) {
		t.Fatalf("under another key: %v", err)
	}
	r.check(sealed.SubmitTo(t.Context(), r.signer))
	r.await("the block", func(s api.Status) bool { return s.Head == sealed.Header.Ref() })
}

func TestThePublicPortTakesNoSegments(t *testing.T) {
	r := start(t)
	part := inTwoSegments(r, network.SequencerKey).Segments[0]
	r.expect(api.ErrNoMethod, "tessel_submitSegment", params{"segment": chain.Bytes(part.Encode())})
	if err := r.SubmitSegment(t.Context(), part); !errors.Is(err, api.ErrNoMethod) {
		t.Fatalf("posted as bytes: %v", err)
	}
}
