package engineapi

import "context"

// Epoch is a time in which the execution client announces each log once. When its head is moved back to an ancestor,
// geth announces that block's logs again, with no removal in between. So no filter or subscription of logs may outlast its epoch.
type Epoch struct{ ended chan struct{} }

func newEpoch() *Epoch { return &Epoch{make(chan struct{})} }

func (e Epoch) hasEnded() bool {
	select {
	case <-e.ended:
		return true
	default:
		return false
	}
}

// Epoch returns the present one. Any goroutine may call it.
func (f *Follower) Epoch() Epoch {
	if f.epoch.Load() == nil {
		f.epoch.CompareAndSwap(nil, newEpoch())
	}
	return *f.epoch.Load()
}

// rewind moves the client's head back to the newest block that it shares with the node.
func (f *Follower) rewind(ctx context.Context) error {
	if f.at.shared == f.at.head {
		return nil
	}
	f.endEpoch()
	return f.chooseShared(ctx)
}

func (f *Follower) endEpoch() {
	f.gate.open.Store(false) // first, so that nothing joins the new epoch too soon
	if old := f.epoch.Swap(newEpoch()); old != nil {
		close(old.ended)
	}
}

func (c call) subscribesToLogs() bool {
	return c.subscription() == "logs" || c.subscription() == "transactionReceipts"
}
