package client_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/ops/jsonrpc"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

var network = refchain.NewNetwork(1)

// story is what a node says, of a state with the one key "k".
type story struct {
	block  api.Block
	answer api.Answer
}

func tell(t *testing.T, signer refchain.Network, value string, signed time.Time) story {
	key := []byte("k")
	diff, root := chain.NewDiff([]chain.Write{{Key: key, Value: []byte(value)}}), proof.Root(map[string][]byte{"k": []byte(value)})
	block, err1 := seal.Sequencer{Key: signer.SequencerKey, Now: func() time.Time { return signed }}.
		Seal(seal.Draft{Parent: network.Genesis.Block().Header, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: root})
	presence, err2 := proof.Presence(&proof.Branch{Key: key, Value: []byte(value)})
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	return story{api.BlockOf(block.Block), api.Answer{Height: 1, Hash: block.Header.Hash(), StateRoot: root,
		Values: []*chain.Bytes{api.OrNull([]byte(value))}, Proofs: []chain.Bytes{presence}}}
}

func (s story) verifier(t *testing.T) client.Verifier {
	say := func(result any) jsonrpc.Method {
		return jsonrpc.Typed(func(context.Context, map[string]any) (any, error) { return result, nil })
	}
	return verifierOf(t, jsonrpc.Methods{"tessel_getState": say(s.answer), "tessel_getHeader": say(s.block.Header), "tessel_getBlock": say(s.block)})
}

func verifierOf(t *testing.T, methods jsonrpc.Methods) client.Verifier {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(jsonrpc.Serve(listener, jsonrpc.Config{Methods: methods}).Close)
	return client.Verifier{Client: client.New(listener.Addr().String()), Genesis: network.Genesis, MaxAge: time.Hour}
}

func TestAnHonestAnswerVerifies(t *testing.T) {
	v := tell(t, network, "true", time.Now()).verifier(t)
	if proved, err := v.Get(t.Context(), api.AtHeight(1), []byte("k")); err != nil || string(proved.Values[0]) != "true" {
		t.Errorf("got %q, %v", proved.Values, err)
	}
	if _, err := v.Block(t.Context(), api.Latest); err != nil {
		t.Error(err)
	}
	if _, err := v.Get(t.Context(), api.AtHeight(2), []byte("k")); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("an answer from another height: %v", err)
	}
	if _, err := v.Get(t.Context(), api.Latest, []byte("other")); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("an answer for another key: %v", err)
	}
}

func TestEveryLieIsCaught(t *testing.T) {
	forged := tell(t, refchain.NewNetwork(2), "false", time.Now())
	for name, lie := range map[string]func(*story){
		"another value":   func(s *story) { s.answer.Values = forged.answer.Values },
		"a false absence": func(s *story) { s.answer.Values[0] = nil },
		"no proof":        func(s *story) { s.answer.Proofs = nil },
		"another signer":  func(s *story) { *s = forged },
		"a root of its own, beside the signed bytes": func(s *story) {
			forged := forged.answer
			forged.Hash = s.answer.Hash
			s.answer, s.block.Header.StateRoot = forged, forged.StateRoot
		},
	} {
		s := tell(t, network, "true", time.Now())
		lie(&s)
		if _, err := s.verifier(t).Get(t.Context(), api.Latest, []byte("k")); !errors.Is(err, client.ErrUnverified) {
			t.Errorf("%s: %v", name, err)
		}
	}

	s := tell(t, network, "true", time.Now().Add(-2*time.Hour))
	s.block.Diff = forged.block.Diff
	if _, err := s.verifier(t).Get(t.Context(), api.Latest, []byte("k")); !errors.Is(err, api.ErrTooOld) {
		t.Errorf("an old block: %v", err)
	}
	if _, err := s.verifier(t).Block(t.Context(), api.Latest); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("another diff: %v", err)
	}
}

func TestBlockZeroProvesNothingUnlessItWasAskedFor(t *testing.T) {
	first := network.Genesis.Block()
	v := story{api.BlockOf(first), api.Answer{Hash: first.Header.Hash(), Values: []*chain.Bytes{nil}, Proofs: []chain.Bytes{{}}}}.verifier(t)
	v.MaxAge = client.AnyAge
	for _, at := range []api.BlockID{api.Latest, api.Finalized} {
		expectOfEachRead(t, v, at, api.ErrUnknown)
	}
	expectOfEachRead(t, v, api.AtHeight(0), nil)
	v.Checkpoint = first.Header.Ref()
	expectOfEachRead(t, v, api.Finalized, nil)
	expectOfEachRead(t, v, api.Latest, api.ErrUnknown)
}

func expectOfEachRead(t *testing.T, v client.Verifier, at api.BlockID, want error) {
	t.Helper()
	var getErr, headerErr, blockErr error
	var reads sync.WaitGroup
	reads.Go(func() { _, getErr = v.Get(t.Context(), at, []byte("k")) })
	reads.Go(func() { _, headerErr = v.Header(t.Context(), at) })
	reads.Go(func() { _, blockErr = v.Block(t.Context(), at) })
	reads.Wait()
	if !errors.Is(getErr, want) || !errors.Is(headerErr, want) || !errors.Is(blockErr, want) {
		t.Errorf("at block %s: got %v, %v and %v; want %v", at, getErr, headerErr, blockErr, want)
	}
}

func TestTheLatestBlockIsWithinMaxAgeOfOurClockEitherWay(t *testing.T) {
	for off, want := range map[time.Duration]error{-2 * time.Hour: api.ErrTooOld, -time.Minute: nil, time.Minute: nil, 2 * time.Hour: api.ErrTooOld} {
		v := tell(t, network, "true", time.Now().Add(off)).verifier(t)
		expectOfEachRead(t, v, api.Latest, want)
		if _, err := v.Header(t.Context(), api.AtHeight(1)); err != nil {
			t.Errorf("by height, a header that is %s off: %v", off, err)
		}
	}
}

func TestAVerifierTakesNoOldBlockAsTheLatestUnlessItIsToldTo(t *testing.T) {
	aged := func(age, limit time.Duration) client.Verifier {
		v := tell(t, network, "true", time.Now().Add(-age)).verifier(t)
		h, err := v.Header(t.Context(), api.AtHeight(1))
		if err != nil {
			t.Fatal(err)
		}
		v.MaxAge, v.Checkpoint = limit, h.Ref()
		return v
	}
	expectOfEachRead(t, aged(0, 0), api.Latest, nil)
	expectOfEachRead(t, aged(2*time.Minute, 0), api.Latest, api.ErrTooOld)
	expectOfEachRead(t, aged(23*time.Hour, 0), api.Finalized, nil)
	expectOfEachRead(t, aged(25*time.Hour, 0), api.Finalized, api.ErrTooOld)
	expectOfEachRead(t, aged(25*time.Hour, 0), api.AtHeight(1), nil)
	expectOfEachRead(t, aged(25*time.Hour, client.AnyAge), api.Latest, nil)
}

func TestAVerifierAsksAgainIfOneCallOfAReadReachesANodeThatIsBehind(t *testing.T) {
	b := emptyBlocks(t, 2, 1)
	var calls atomic.Int64
	inTurn := func(ahead, behind any, refusal error) jsonrpc.Method {
		return func(context.Context, jsontext.Value) (any, error) {
			if calls.Add(1)%3 == 1 {
				return ahead, nil
			}
			return behind, refusal
		}
	}
	v := verifierOf(t, jsonrpc.Methods{
		"tessel_getState":       inTurn(api.Answer{Hash: b[2].Header.Hash(), Values: []*chain.Bytes{nil}, Proofs: []chain.Bytes{{}}}, nil, api.ErrNotLive),
		"tessel_getHeader":      inTurn(api.HeaderOf(b[2].Header), nil, api.ErrUnknown),
		"tessel_getCertificate": inTurn(certificateOf(b[2]), certificateOf(b[1]), nil),
	})
	for _, at := range []api.BlockID{api.Latest, api.Finalized} {
		calls.Store(0)
		if _, err := v.Get(t.Context(), at, []byte("k")); err != nil {
			t.Errorf("at block %s: %v", at, err)
		}
	}
}

func TestAReplyWithMillionsOfItemsIsNotDecoded(t *testing.T) {
	s := tell(t, network, "true", time.Now())
	s.answer.Values = make([]*chain.Bytes, 1<<20+2)
	if answer, err := s.verifier(t).Client.State(t.Context(), api.Query{}); err == nil || len(answer.Values) > 0 {
		t.Errorf("got %d values and %v", len(answer.Values), err)
	}
}

// Its thief can sign any root and time at the heights that were its own.
func TestARetiredKeyProvesNoValueUnlessItsBlockWasAskedForByHash(t *testing.T) {
	stolen := tell(t, network, "false", time.Now())
	v, old := stolen.verifier(t), network.Genesis
	v.Genesis = &chain.Genesis{ChainID: old.ChainID, Block0: old.Block0, FinalityKey: old.FinalityKey, Sequencers: []chain.Sequencer{
		old.Sequencers[0], {FromHeight: 1000, PublicKey: refchain.NewNetwork(2).Genesis.Sequencers[0].PublicKey}}}
	for at, want := range map[api.BlockID]struct{ value, block error }{
		api.Latest:                     {client.ErrUnverified, client.ErrUnverified},
		api.Finalized:                  {client.ErrUnverified, client.ErrUnverified},
		api.AtHeight(1):                {client.ErrUnverified, nil},
		api.AtHash(stolen.answer.Hash): {},
	} {
		_, getErr := v.Get(t.Context(), at, []byte("k"))
		_, headerErr := v.Header(t.Context(), at)
		_, blockErr := v.Block(t.Context(), at)
		if !errors.Is(getErr, want.value) || !errors.Is(headerErr, want.block) || !errors.Is(blockErr, want.block) {
			t.Errorf("as block %s: %v, %v and %v", at, getErr, headerErr, blockErr)
		}
	}
}
