package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
)

// watch reads from a node all through a story, with proofs: at its head, at
// older blocks, and at blocks just signed, which it may be validating.
func (s *story) watch(ctx context.Context, url string, rng *rand.Rand) error {
	for sleep(ctx, s.gap/8) {
		_, before := statusOf(url)
		height := before.Head.Height - rng.Int64N(before.Head.Height-before.Finalized.Height+1)
		s.mu.Lock()
		recent := s.signed[len(s.signed)-1-rng.IntN(min(len(s.signed), 30))]
		s.mu.Unlock()
		ask := call{Method: pick(rng, "tessel_getState", "tessel_getState", "tessel_getState", "tessel_getHeader")}
		ask.Params.Block = pick(rng, nil, encode(height), encode(height), encode(cmp.Or(before.Head.Hash, recent.Hash)), encode(recent.Hash))
		if ask.Method == "tessel_getState" {
			ask.Params.Keys, ask.Params.Proof = []blob{ownKey(rng), busyKey(rng), busyKey(rng)}, rng.IntN(3) > 0
		}
		ask = send(url, ask)
		_, after := statusOf(url)
		if err := s.judge(before, ask, after); err != nil {
			return fmt.Errorf("%s, %s at %s, with the head at %v then %v: %w", url, ask.Method, ask.Params.Block, before.Head, after.Head, err)
		}
		if ask.ok() {
			s.answers.Add(1)
		}
	}
	return nil
}

func (s *story) validDraft(id blob) *draft {
	if found, ok := s.drafts.Load(id); ok && found.(*draft).valid {
		return found.(*draft)
	}
	return nil
}

// judge holds one call to the statuses on either side, which are empty if the node was down.
func (s *story) judge(before status, ask call, after status) error {
	head := s.validDraft(after.Head.Hash)
	if head == nil && after.State != "" {
		return fmt.Errorf("the head %v is no valid block", after.Head)
	}
	// meant is the block that was asked for, if it was on the head's chain throughout.
	var meant *link
	still := head != nil && before.Head == after.Head && before.Finalized == after.Finalized
	if still {
		meant = head.link
		for meant != nil && !names(ask.Params.Block, meant.ref) {
			meant = meant.parent
		}
	}
	switch {
	case garbled(ask.Failure), ask.Code != 0 && ask.Code != -32001 && !ask.notHeld():
		return fmt.Errorf("it gave %d %s%s", ask.Code, ask.Message, ask.Failure)
	case ask.notHeld() && s.damages && ask.Method != "tessel_getState" && (strings.Contains(ask.Message, "damaged") || len(before.Gaps)+len(after.Gaps) > 0):
		return nil
	case ask.notHeld() && meant != nil && meant.Height >= after.Finalized.Height && (!ask.Params.Proof || meant.Height > head.Height-32):
		return fmt.Errorf("it must hold %v, but: %s", meant.ref, ask.Message)
	case !ask.ok():
		return nil
	}
	var a answer
	_ = json.Unmarshal(ask.Result, &a) // if not, it names no block
	d := s.validDraft(a.Hash)
	switch {
	case d == nil || d.ref != a.ref || d.StateRoot != a.StateRoot:
		return fmt.Errorf("it named %v, which is no valid block", a.ref)
	case !names(ask.Params.Block, a.ref), still && d.link != meant && (meant != nil || ask.Method == "tessel_getState"):
		return fmt.Errorf("it answered at %v", a.ref)
	}
	for i, key := range ask.Params.Keys {
		want := d.state.get(key)
		if i >= len(a.Values) || orEmpty(a.Values[i]) != want || (ask.Params.Proof && (i >= len(a.Proofs) || !proves(a.Proofs[i], d.StateRoot, key, want))) {
			return fmt.Errorf("it gave a wrong value or proof for %v at %v", key, a.ref)
		}
	}
	return nil
}

// names reports whether a block parameter, if there is one, is a block's height or hash.
func names(param json.RawMessage, r ref) bool {
	return param == nil || string(param) == string(encode(r.Height)) || string(param) == string(encode(r.Hash))
}
