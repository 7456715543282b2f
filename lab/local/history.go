package local

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/lab/faultfs"
	"github.com/tessel-network/tessel/lab/labnode"
	"github.com/tessel-network/tessel/lab/scenario"
	"github.com/tessel-network/tessel/node"
)

// maxReplayedWrites keeps the checker's state within about 3 GB.
const maxReplayedWrites = 12_000_000

func tooLargeToReplay(p *scenario.Plan) bool {
	writes := 0
	for _, era := range p.Chain.History {
		writes += era.Blocks * scenario.SizeOf([]scenario.Era{era}, 0, 0.5).Writes
	}
	return writes > maxReplayedWrites || isFast(p) || p.Signers() != nil
}

// loadHistory signs the history and feeds it to one node with no peers. Each
// node that starts with data gets a copy of that node's disk.
func (r *run) loadHistory(ctx context.Context, fillDisks bool) error {
	if r.roots != nil {
		return r.writeHistory(ctx)
	}
	total := r.plan.Chain.HistoryBlocks()
	takers, highest := make(map[uint64][]*member), uint64(0)
	for _, m := range r.members {
		if height := uint64(max(total-m.Group.Behind, 0)); fillDisks && m.Group.Data == scenario.AllData && height > 0 {
			takers[height], highest = append(takers[height], m), max(highest, height)
		}
	}
	if total > 0 {
		r.say("signing %d blocks of history", total)
	}
	t := &template{r: r, dir: filepath.Join(r.Dir, "history")}
	defer t.discard()
	for b := range r.chain.History() {
		h := b.Header
		r.noteHistory(b)
		if h.Height > highest {
			continue
		}
		if err := t.add(ctx, b); err != nil {
			return err
		}
		if members := takers[h.Height]; members != nil {
			if err := t.handOut(ctx, h.Ref(), members); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

func (r *run) noteHistory(b *chain.Block) {
	h, c := b.Header, r.plan.Chain
	r.checker.History(b)
	r.record.History, r.record.HistoryBytes = h.Ref(), r.record.HistoryBytes+int64(h.PayloadBytes())
	r.record.StateBytes += int64((1 - c.Overwrites - 2*c.Deletes) * float64(len(b.Diff.Bytes())-b.Diff.Len()*chain.WriteOverheadBytes))
	for _, g := range r.plan.Scenario.Nodes {
		if g.Checkpoint == h.Height {
			r.checkpoints[h.Height] = new(h.Ref())
		}
	}
}

// template is the node whose disk is copied.
type template struct {
	r       *run
	dir     string
	process *process
	client  *client.Client
	recent  []chain.Ref // the blocks that are not final yet
}

func (t *template) add(ctx context.Context, b *chain.Block) error {
	if t.process == nil {
		if err := t.start(ctx); err != nil {
			return err
		}
	}
	const finalizeEvery = 256
	t.recent = append(t.recent, b.Header.Ref())
	if b.Header.Height%finalizeEvery == 0 {
		if err := t.finalize(ctx); err != nil {
			return err
		}
	}
	return t.client.SubmitBlock(ctx, b)
}

func (t *template) finalize(ctx context.Context) error {
	last := len(t.recent) - 1 - int(t.r.plan.Chain.FinalityLag)
	if last < 0 {
		return nil
	}
	certificate := chain.SignCertificate(t.r.chain.Genesis.Network(), t.recent[last], t.r.chain.FinalityKey)
	t.recent = t.recent[last+1:]
	t.r.checker.Certified(certificate)
	return t.client.ForceCertificate(ctx, certificate) // history is signed faster than it is applied
}

func (t *template) start(ctx context.Context) (err error) {
	spec := t.r.members[0].spec()
	spec.Alone = true
	spec.DataDir = t.dir
	spec.Checkpoint = nil
	spec.Profile = ""
	t.process, err = spawn(t.r.Command, spec, t.dir+".log", func(labnode.Note) {})
	if err != nil {
		return err
	}
	select {
	case note := <-t.process.listening:
		t.client = client.New(note.Submit)
		return nil
	case <-t.process.exited:
		return t.process.whyExited()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// handOut waits for the node to apply all that it has, and stops it cleanly.
func (t *template) handOut(ctx context.Context, head chain.Ref, members []*member) error {
	const timeout = time.Minute
	if err := t.finalize(ctx); err != nil {
		return err
	}
	for last, moved := (chain.Ref{}), time.Now(); last != head; time.Sleep(pollSyncing) {
		status, err := t.client.Status(ctx)
		switch {
		case err != nil:
			return err
		case status.Head != last:
			last, moved = status.Head, time.Now()
		case time.Since(moved) > timeout:
			return fmt.Errorf("a node that was handed %s is stuck at %s: %s", head, last, status.Reason)
		}
	}
	p := t.process
	t.client.Close()
	p.input.Close()
	<-p.exited
	if !p.cmd.ProcessState.Success() {
		return p.whyExited()
	}
	t.process = nil
	if err := faultfs.Share(t.dir); err != nil {
		return err
	}
	for _, m := range members {
		if err := m.copyDir(m.dir, t.dir); err != nil {
			return err
		}
	}
	return nil
}

func (t *template) discard() {
	if t.process != nil {
		t.process.kill()
	}
	os.RemoveAll(t.dir)
}

// giveSignersTheirStates spares each member of a group the fetching of its node's state, which a long history would not leave time for.
func (r *run) giveSignersTheirStates() error {
	for _, m := range r.members {
		if m.Group.Signer && m.Group.Data == scenario.AllData && r.roots != nil {
			if err := faultfs.Copy(filepath.Join(m.dir, labnode.SignerDir), filepath.Join(m.dir, node.StateDir)); err != nil {
				return err
			}
		}
	}
	return nil
}
