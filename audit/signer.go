package main

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// rotation is the first height of the sequencer's second key.
const rotation = 6

// A signer holds a chain's keys, and signs what a devnet's sequencer never would.
type signer struct {
	rng      *rand.Rand
	keys     [2]ed25519.PrivateKey
	finality ed25519.PrivateKey
	genesis  genesis
	busy     int    // further writes in each block
	padding  int    // further bytes in each of their values; such blocks have true chunk roots
	lie      string // that the next block's chunks tell
	withheld bool   // the next block will never be whole, so no node may show it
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
	chunks *coding // if its chunk root is theirs
}

var defects = []string{"wrong root", "wrong count", "key twice", "no weight", "other key"}

// Chunks can lie about where their writes start, point to a write that is hidden
// in a value, or hold another diff. The state root may then be that of the lie.
const wildStarts, hiddenWrite, otherDiff, rootOfLie = "wild starts", "hidden write", "other diff", "root of the lie"

// hiddenKey is one that only a lie writes, and carrierKey has the value that lies are told in.
const hiddenKey, carrierKey blob = "hidden", "carrier"

func encodeWrite(key, value blob) blob {
	return be(int64(len(key)), 2) + be(int64(len(value)), 4) + key + value
}

// sign makes a child of parent. Its state is the true one even if its root is
// wrong, so that its own child heals the root.
func (s *signer) sign(parent *draft, weight int64, defect string) *draft {
	l := &link{parent: parent.link, state: parent.state}
	l.Height, l.Parent, l.Time, l.Weight = parent.Height+1, parent.Hash, now(), parent.Weight+weight
	var writes strings.Builder
	keys, hidden := map[blob]bool{}, encodeWrite(hiddenKey, "x")
	if s.lie != "" {
		keys[carrierKey], l.state = true, l.state.with(hash(carrierKey), hidden, 0)
		writes.WriteString(string(encodeWrite(carrierKey, hidden)))
	}
	for i := range 1 + s.rng.IntN(4) + s.busy {
		key := ownKey(s.rng)
		if i < s.busy {
			key = busyKey(s.rng)
		}
		if !keys[key] {
			value := pick(s.rng, "", be(s.rng.Int64(), 8)+blob(strings.Repeat("v", s.padding)))
			keys[key], l.state = true, l.state.with(hash(key), value, 0)
			writes.WriteString(string(encodeWrite(key, value)))
		}
	}
	l.StateRoot = l.state.root()
	diff, count, key := blob(writes.String()), int64(len(keys)), min(l.Height/rotation, 1)
	switch defect {
	case "wrong root":
		l.StateRoot = hash(l.StateRoot)
	case rootOfLie:
		l.StateRoot = l.state.with(hash(hiddenKey), "x", 0).root()
		if s.lie == otherDiff {
			l.StateRoot = l.state.with(hash(carrierKey), encodeWrite(hiddenKey, "y"), 0).root()
		}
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
	chunkRoot, chunks := pick(s.rng, zero, hash(body)), s.code(diff, body)
	if chunks != nil {
		chunkRoot = chunks.seal()
	}
	l.Raw = "tessel/header\x02" + s.genesis.network() + be(l.Height, 8) + l.Parent + be(l.Time, 8) + be(l.Weight, 8) +
		hash(body) + be(int64(len(body)), 4) + hash(diff) + be(int64(len(diff)), 4) + l.StateRoot + chunkRoot
	l.Hash = hash(l.Raw)
	l.Signature = blob(ed25519.Sign(s.keys[key], []byte(l.Hash)))
	return &draft{l, l.Raw + l.Signature + body + diff, parent.valid && !s.withheld && defect != rootOfLie && !slices.Contains(defects, defect), chunks}
}

// code cuts a padded block into chunks, which tell the signer's lie.
func (s *signer) code(diff, body blob) *coding {
	if s.padding == 0 {
		return nil
	}
	if s.lie == otherDiff {
		diff = blob(strings.Replace(string(diff), string(hiddenKey+"x"), string(hiddenKey+"y"), 1))
	}
	c := cut(diff, body)
	switch s.lie {
	case hiddenWrite:
		c.starts[0] = len(encodeWrite(carrierKey, "")) + 1
	case wildStarts:
		for range pick(s.rng, 1, 8, total) {
			i := s.rng.IntN(total)
			c.starts[i] = pick(s.rng, 0, 1, c.starts[i]+1, c.size, c.size+1, s.rng.IntN(c.size), 0xffff)
		}
	}
	return c
}

func (s *signer) certificate(r ref) blob {
	raw := "tessel/finality\x02" + s.genesis.network() + be(r.Height, 8) + r.Hash
	return raw + blob(ed25519.Sign(s.finality, []byte(hash(raw))))
}
