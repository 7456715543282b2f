package signer

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/lab/scenario"
)

// rotationNotice is how long before it takes effect a rotation is submitted, if no block has been missed or undone.
const rotationNotice = 2 * time.Second

// NetworkOf is a plan's genesis and keys. It has rules keys only if the plan rotates, so that any other can run on 28fb20fa.
func NetworkOf(plan *scenario.Plan) refchain.Network {
	n := refchain.NewNetwork(plan.Seed)
	if slices.ContainsFunc(plan.Events, func(e scenario.Event) bool { return e.Do == scenario.Rotate }) {
		refchain.AddRules(n.Genesis, plan.Seed)
	}
	return n
}

// Rotation is a change of the sequencer's key by a rules record. Every host works out the same one.
type Rotation struct {
	At      time.Duration
	From    uint64 // the first height of Key
	Key     ed25519.PrivateKey
	Genesis *chain.Genesis // under the record
}

// RotationOf returns nil if the plan has none.
func RotationOf(plan *scenario.Plan) *Rotation {
	i := slices.IndexFunc(plan.Steps, func(s scenario.Step) bool { return s.Event.Do == scenario.Rotate })
	if i < 0 {
		return nil
	}
	r := &Rotation{At: plan.Steps[i].At, From: uint64(plan.Chain.HistoryBlocks()) + 1, Key: refchain.NewNetwork(^plan.Seed).SequencerKey}
	for at := range plan.Signings() {
		if at <= r.At+rotationNotice {
			r.From++
		}
	}
	genesis := NetworkOf(plan).Genesis
	record := genesis.NextRecord()
	record.Sequencers = append(record.Sequencers, chain.Sequencer{FromHeight: r.From, PublicKey: refchain.Public(r.Key)})
	r.Genesis, _ = genesis.With(refchain.SignRecord(record, plan.Seed)) // it is valid
	return r
}
