package main

import (
	"encoding/json"
	"testing"
)

func TestAWatcherCatchesWhatLeaksFromABranchBeingValidated(t *testing.T) {
	s := &story{run: &run{}, signer: newSigner(1)}
	if err := json.Unmarshal(s.genesisFile(), &s.genesis); err != nil {
		t.Fatal(err)
	}
	root := &draft{link: &link{header: header{ref: ref{Hash: zero}}}, valid: true}
	s.drafts.Store(zero, root)
	s.busy = 50
	chain, rival := s.grow(root.link, 1, "", "", ""), s.grow(root.link, 1, "", "wrong root")
	at := status{State: "live", Head: chain[2].ref, Finalized: root.ref}
	var key blob
	for chain[0].state.get(key) == rival[0].state.get(key) {
		key = busyKey(s.signer.rng)
	}
	asked := func(block any, named, valued *draft) call {
		value := valued.state.get(key)
		return call{Method: "tessel_getState", Params: params{Block: encode(block), Keys: []blob{key}},
			Result: encode(answer{ref: named.ref, StateRoot: named.StateRoot, Values: []*blob{&value}})}
	}
	if err := s.judge(at, asked(1, chain[0], chain[0]), at); err != nil {
		t.Fatal(err)
	}
	unproved := asked(1, chain[0], chain[0])
	unproved.Params.Proof = true
	for lie, ask := range map[string]call{
		"the rival's value":       asked(1, chain[0], rival[0]),
		"the rival for a height":  asked(1, rival[0], rival[0]),
		"the rival by its hash":   asked(rival[0].Hash, rival[0], rival[0]),
		"an invalid block":        asked(rival[1].Hash, rival[1], rival[1]),
		"another height":          asked(2, chain[0], chain[0]),
		"no proof":                unproved,
		"an old height forgotten": {Method: "tessel_getState", Params: params{Block: encode(1)}, Code: -32002},
		"an internal error":       {Method: "tessel_getState", Code: -32603},
	} {
		if s.judge(at, ask, at) == nil {
			t.Errorf("it missed %s", lie)
		}
	}
}
