package main

import (
	"crypto/ed25519"
	"encoding/binary"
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
	padding  int    // further bytes in each of their values; such blocks have segments
	lie      string // that the next block's segments tell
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
	joined   blob // as tessel_submitBlock takes it
	valid    bool
	segments []*segment // if its header names them
}

var defects = []string{"wrong root", "wrong count", "key twice", "no weight", "other key"}

// Segments can be cut in the middle of writes, begin with a write that is hidden in a
// value, hold another diff or one more write, or have parity that is not theirs. They
// can also, lawfully, hold a write that a later one replaces. The state root may then
// be that of the lie.
const (
	wildCuts    = "wild cuts"
	hiddenWrite = "hidden write"
	otherDiff   = "other diff"
	extraWrite  = "extra write"
	badParity   = "bad parity"
	superseded  = "superseded write"
	rootOfLie   = "root of the lie"
)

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
		if s.lie == otherDiff || s.lie == superseded {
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
	// A count of zero means no segments, and a false attempt or count decides nothing.
	delivery := pick(s.rng, zero, hash(body), hash(body)[:8]+be(1+s.rng.Int64N(4), 2)+zero[:22])
	attempt, segments := be(s.rng.Int64(), 8), s.code(diff, body[len(zero)+4:])
	for i, segment := range segments {
		segment.seal(s.keys[min(l.Height/rotation, 1)], s.genesis.network(), attempt+be(int64(i), 2)+be(parent.Height, 8)+parent.Hash+be(now(), 8))
		delivery = attempt + be(int64(len(segments)), 2) + zero[:22]
	}
	l.Raw = "tessel/header\x02" + s.genesis.network() + be(l.Height, 8) + l.Parent + be(l.Time, 8) + be(l.Weight, 8) +
		hash(body) + be(int64(len(body)), 4) + hash(diff) + be(int64(len(diff)), 4) + l.StateRoot + delivery
	l.Hash = hash(l.Raw)
	l.Signature = blob(ed25519.Sign(s.keys[key], []byte(l.Hash)))
	return &draft{l, l.Raw + l.Signature + body + diff, parent.valid && !s.withheld && defect != rootOfLie && !slices.Contains(defects, defect), segments}
}

// code cuts a padded block into segments, which tell the signer's lie.
func (s *signer) code(diff, transactions blob) (segments []*segment) {
	if s.padding == 0 {
		return nil
	}
	other := encodeWrite(carrierKey, encodeWrite(hiddenKey, "y"))
	switch s.lie {
	case otherDiff:
		diff = other + diff[len(other):]
	case extraWrite:
		diff = encodeWrite(hiddenKey, "x") + diff
	case superseded:
		segments = append(segments, cut(other, ""))
	case hiddenWrite:
		opening := len(encodeWrite(carrierKey, ""))
		segments, diff = append(segments, cut(diff[:opening], "")), diff[opening:]
	}
	aim := min(len(diff)/(2+s.rng.IntN(8)), 256<<10)
	for len(diff) > aim {
		end := 0
		for end <= aim {
			end += 6 + int(binary.BigEndian.Uint16([]byte(diff[end:][:2]))) + int(binary.BigEndian.Uint32([]byte(diff[end+2:][:4])))
			if s.lie == wildCuts {
				end = aim + 1
			}
		}
		segments, diff = append(segments, cut(diff[:end], "")), diff[end:]
	}
	segments = append(segments, cut(diff, transactions))
	if s.lie == badParity {
		data := &pick(s.rng, segments...).data[total-1]
		*data = be(int64((*data)[0]^1), 1) + (*data)[1:]
	}
	return segments
}

func (s *signer) certificate(r ref) blob {
	raw := "tessel/finality\x02" + s.genesis.network() + be(r.Height, 8) + r.Hash
	return raw + blob(ed25519.Sign(s.finality, []byte(hash(raw))))
}
