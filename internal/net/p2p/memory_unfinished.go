package p2p

import (
	"bytes"
	"time"

	"github.com/tessel-network/tessel/wire"
)

// unfinished is the part of an account that is for an answer which has not wholly come.
type unfinished struct {
	account *account
	// release, unless nil, is run on a goroutine of its own when the budget has given the answer
	// up. It frees what is kept elsewhere.
	release func()

	// The budget's lock guards these.
	parts [][]byte
	bytes int64 // that are charged
	lost  bool
}

func (a *account) newUnfinished(release func()) *unfinished {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	u := &unfinished{account: a, release: release}
	a.unfinished = append(a.unfinished, u)
	return u
}

// giveUpAnswers reports whether there were any. The budget's lock is held.
func (a *account) giveUpAnswers() (any bool) {
	for _, u := range a.unfinished {
		if u.bytes == 0 {
			continue
		}
		a.addLocked(-u.bytes, 0)
		u.parts, u.bytes, u.lost = nil, 0, true
		any = true
		if u.release != nil {
			go u.release()
		}
	}
	return any
}

// resize charges for an answer that is kept elsewhere. It reports false, once, if that has been given up.
func (u *unfinished) resize(size int) (kept bool) {
	u.account.budget.mu.Lock()
	defer u.account.budget.mu.Unlock()
	if !u.lost {
		u.charge(int64(size) - u.bytes)
	}
	kept, u.lost = !u.lost, false
	return kept
}

func (u *unfinished) charge(added int64) {
	if added == 0 {
		return
	}
	if u.bytes == 0 {
		u.account.turn.answerAt = time.Now()
	}
	if u.bytes += added; u.bytes == 0 {
		u.account.turn.answerEnded(time.Now())
	}
	u.account.addLocked(added, 0)
}

// keep adds a part to the answer, unless that has been given up.
func (u *unfinished) keep(part []byte) {
	u.account.budget.mu.Lock()
	defer u.account.budget.mu.Unlock()
	if !u.lost {
		u.parts = append(u.parts, part)
		u.charge(int64(len(part)))
	}
}

// finish returns the parts that were kept in a row, or nil if the answer has been given up.
func (u *unfinished) finish() []byte {
	u.account.budget.mu.Lock()
	parts, lost := u.parts, u.lost
	u.charge(-u.bytes)
	u.account.turn.answerEnded(time.Now())
	u.parts, u.lost = nil, false
	u.account.budget.mu.Unlock()
	if lost {
		return nil
	}
	return bytes.Join(parts, nil)
}

// inPlaceOf is the reply that the machine gets for an answer that was given up, when the last of that
// has come. It then asks again, as it does after any refusal.
func inPlaceOf(id uint64) wire.Message { return &wire.Refusal{ID: id, Why: wire.Busy} }

// passedOver hears that the last has come of an answer that was kept elsewhere, and given up.
func (u *unfinished) passedOver() {
	u.account.budget.mu.Lock()
	defer u.account.budget.mu.Unlock()
	u.account.turn.answerEnded(time.Now())
}
