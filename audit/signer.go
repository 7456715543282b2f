package main

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
)

// rotation is the first height of the sequencer's second key.
const rotation = 6

// A signer holds a chain's keys, and signs what a devnet's sequencer never would.
type signer struct {
	rng      *rand.Rand
	keys     [2]ed25519.PrivateKey
	finality ed25519.PrivateKey
	genesis  genesis
	busy     int // further writes in each block
}

func newSigner(seed uint64) *signer {
	key := func(name string) ed25519.PrivateKey {
		return ed25519.NewKeyFromSeed([]byte(hash(blob(fmt.Sprint(name, seed)))))
	}
	return &signer{rng: rand.New(rand.NewPCG(seed, 0)), keys: [2]ed25519.PrivateKey{key("a"), key("b")}, finality: key("final")}
}

func (s *signer) genesisFile() []byte {
	public := func(key ed25519.PrivateKey) blob { return blob(key[32:]) }
	type object = map[string]any
	return encode(object{
		"chainId": 7, "block0": object{"time": now()}, "finalityKey": public(s.finality),
		"sequencers": []object{{"fromHeight": 1, "publicKey": public(s.keys[0])}, {"fromHeight": rotation, "publicKey": public(s.keys[1])}},
	})
}

// A draft is a signed block, valid or not.
type draft struct {
	*link
	joined blob // as tessel_submitBlock takes it
	valid  bool
}

var defects = []string{"wrong root", "wrong count", "key twice", "no weight", "other key"}

// sign makes a child of parent. Its state is the true one even if its root is
// wrong, so that its own child heals the root.
func (s *signer) sign(parent *draft, weight int64, defect string) *draft {
	l := &link{parent: parent.link, state: parent.state}
	l.Height, l.Parent, l.Time, l.Weight = parent.Height+1, parent.Hash, now(), parent.Weight+weight
	var diff blob
	keys := map[blob]bool{}
	for i := range 1 + s.rng.IntN(4) + s.busy {
		key := ownKey(s.rng)
		if i < s.busy {
			key = busyKey(s.rng)
		}
		if !keys[key] {
			value := pick(s.rng, "", be(s.rng.Int64(), 8))
			keys[key], l.state = true, l.state.with(hash(key), value, 0)
			diff += be(int64(len(key)), 2) + be(int64(len(value)), 4) + key + value
		}
	}
	l.StateRoot = l.state.root()
	count, key := int64(len(keys)), min(l.Height/rotation, 1)
	switch defect {
	case "wrong root":
		l.StateRoot = hash(l.StateRoot)
	case "wrong count":
		count++
	case "key twice":
		diff, count = diff+diff, 2*count
	case "no weight":
		l.Weight = parent.Weight
	case "other key":
		key = 1 - key
	case "odd clock": // valid all the same
		l.Time = pick(s.rng, 1, l.Time+1e9)
	}
	body := hash(diff) + be(count, 4) + be(8, 4) + be(s.rng.Int64(), 8)
	// A chunk root of zeros means not coded, and a wrong one decides nothing.
	l.Raw = "tessel/header\x01" + be(s.genesis.ChainID, 8) + be(l.Height, 8) + l.Parent + be(l.Time, 8) + be(l.Weight, 8) +
		hash(body) + be(int64(len(body)), 4) + hash(diff) + be(int64(len(diff)), 4) + l.StateRoot + pick(s.rng, zero, hash(body))
	l.Hash = hash(l.Raw)
	l.Signature = blob(ed25519.Sign(s.keys[key], []byte(l.Hash)))
	return &draft{l, l.Raw + l.Signature + body + diff, parent.valid && !slices.Contains(defects, defect)}
}

func (s *signer) certificate(r ref) blob {
	raw := "tessel/finality\x01" + be(s.genesis.ChainID, 8) + be(r.Height, 8) + r.Hash
	return raw + blob(ed25519.Sign(s.finality, []byte(hash(raw))))
}
