package sequencer

import (
	"cmp"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tessel-network/tessel/sequencer/journal"
)

var errKeyUntried = errors.New("its key has not signed since it failed as the leader")

// keyTrial keeps a member that has failed as the leader unfit until its key is seen to work.
// Otherwise the lead would be offered to it again, and the chain would stop while it found out.
type keyTrial struct {
	failure atomic.Pointer[error] // nil unless the key is in doubt
	running atomic.Bool
}

func (k *keyTrial) doubt() { k.failure.CompareAndSwap(nil, &errKeyUntried) }

func (k *keyTrial) check() error {
	if err := k.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// tryKey has a key that is in doubt sign the tip again, which gives the signature that the tip has already.
// Nothing waits for that, since it may hang.
func (m *member) tryKey() {
	k := &m.keyTrial
	if k.check() == nil {
		return
	}
	tip := cmp.Or(m.journal.State().Base, m.head)
	key := m.keyAt(tip.Height + 1)
	if public, _ := key.Public().(ed25519.PublicKey); len(public) != ed25519.PublicKeySize || !journal.SignedBy(public, tip) {
		k.failure.Store(nil) // there is nothing that it could sign without harm
	} else if k.running.CompareAndSwap(false, true) {
		go func() {
			defer k.running.Store(false)
			began, hash := time.Now(), tip.Hash()
			if _, err := key.Sign(nil, hash[:], crypto.Hash(0)); err != nil {
				k.failure.Store(new(fmt.Errorf("its key fails to sign: %w", err)))
			} else if time.Since(began) < stepTime {
				k.failure.Store(nil)
			}
		}()
	}
}
