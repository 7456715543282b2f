package e2e

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/internal/util/testport"
	"github.com/tessel-network/tessel/internal/util/testproc"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// ackedChain is what docs/launching.md sets up: package sequencer with a journal, its own
// node, and one more node. The sequencer never crashes, and every call of its succeeds.
type ackedChain struct {
	t                   *testing.T
	keys                refchain.Network
	publisher, follower place
	args                []string
	process, peer       *testproc.Process
	submit              *client.Client
	config              sequencer.Config
	sequencer           *sequencer.Sequencer
	unsettled           []chain.Ref
}

func startAckedChain(t *testing.T) *ackedChain {
	c := &ackedChain{t: t, keys: refchain.NewNetwork(1)}
	genesis := writeGenesis(t, c.keys.Genesis)
	c.publisher, c.follower = newPlace(t, genesis), newPlace(t, genesis)
	submit := testport.Address(t)
	c.submit = client.New(submit)
	t.Cleanup(c.submit.Close)

	c.peer = launch(t, c.follower.args()...)
	address := awaitStatus(t, c.follower.Client, "the follower", anyStatus).Addresses[0]
	c.args = c.publisher.args("--submit", submit, "--bootstrap", address)
	c.startPublisher()
	c.config = sequencer.Config{Genesis: c.keys.Genesis, Key: c.keys.SequencerKey, Node: c.submit, Journal: filepath.Join(t.TempDir(), "journal")}
	var err error
	c.sequencer, err = sequencer.Open(t.Context(), c.config)
	check(t, err)
	t.Cleanup(func() { c.sequencer.Close() })
	for range 3 {
		c.extend(1, 100)
	}
	awaitStatus(t, c.follower.Client, "the first blocks", liveAt(3))
	return c
}

func (c *ackedChain) startPublisher() {
	c.process = launch(c.t, c.args...)
	awaitStatus(c.t, c.submit, "the publisher and its peer", func(s api.Status) bool { return s.Peers.Inbound+s.Peers.Outbound > 0 })
}

// extend signs blocks, and returns once the node has acknowledged them.
func (c *ackedChain) extend(count, bytes int) {
	var drafts []seal.Draft
	for range count {
		transaction := make([]byte, bytes)
		rand.Read(transaction)
		diff := chain.NewDiff([]chain.Write{{Key: []byte("key"), Value: transaction[:32]}})
		drafts = append(drafts, seal.Draft{Body: chain.NewBody([][]byte{transaction}, diff), Diff: diff})
	}
	sealed, err := c.sequencer.Extend(c.t.Context(), drafts...)
	check(c.t, err)
	for _, b := range sealed {
		c.unsettled = append(c.unsettled, b.Header.Ref())
	}
}

// settle signs finality five blocks behind, as examples/sequencer does.
func (c *ackedChain) settle() {
	for ; len(c.unsettled) > 5; c.unsettled = c.unsettled[1:] {
		watcher := seal.Watcher{Network: c.keys.Genesis.Network(), Key: c.keys.FinalityKey}
		certificate, err := watcher.Finalize(c.unsettled[0])
		check(c.t, err)
		check(c.t, c.submit.SubmitCertificate(c.t.Context(), certificate))
		c.sequencer.Finalize(c.unsettled[0].Height)
	}
}

// survives stops the publisher's node just after it has acknowledged a block, starts it
// again, and goes on with the chain.
func (c *ackedChain) survives(signal syscall.Signal) {
	t := c.t
	c.extend(1, 1_000_000)
	acknowledged := c.sequencer.Head().Height
	code := c.process.Stop(signal)
	c.startPublisher()
	for range 10 {
		c.extend(1, 100)
		c.settle()
		time.Sleep(200 * time.Millisecond)
	}
	tip := c.sequencer.Head().Height
	var own, other api.Status
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		own, _ = c.publisher.Status(t.Context())
		other, _ = c.follower.Status(t.Context())
		if own.Head.Height == tip && other.Head.Height == tip {
			return
		}
	}
	c.sequencer.Close()
	again, err := sequencer.Open(t.Context(), c.config)
	if err == nil {
		c.sequencer = again
	}
	t.Errorf("the node acknowledged block %d, and exited with %d. It has since acknowledged all up to %d, but its head is %d (%s) and its peer's is %d (%s). Starting the sequencer again gives: %v",
		acknowledged, code, tip, own.Head.Height, own.State, other.Head.Height, other.State, err)
}

// A block that the node lost must be handed over again before Finalize deletes the journal's copy. Each try is a race with one fsync.
func TestTheChainOutlivesAKillJustAfterAnAcknowledgedBlock(t *testing.T) {
	testmark.Long(t)
	for try := 0; try < 10 && !t.Failed(); try++ {
		t.Run(fmt.Sprint(try), func(t *testing.T) { startAckedChain(t).survives(syscall.SIGKILL) })
	}
}

// The signer's machine is replaced, and the sequencer starts as soon as its new node answers, at block 0.
func TestASequencerThatStartsBeforeItsNodeHasSyncedContinuesTheChain(t *testing.T) {
	testmark.Long(t)
	c := startAckedChain(t)
	c.extend(10, 100)
	c.settle()
	awaitStatus(t, c.follower.Client, "finality", func(s api.Status) bool { return s.Finalized.Height == 8 })
	check(t, c.sequencer.Close())
	c.process.Stop(syscall.SIGTERM)
	check(t, os.RemoveAll(c.publisher.datadir))

	// A real chain takes hours to fetch. Pausing the peer stands for that.
	check(t, c.peer.Process.Signal(syscall.SIGSTOP))
	launch(t, c.args...)
	awaitStatus(t, c.submit, "the new node", anyStatus)
	c.config.Journal = filepath.Join(t.TempDir(), "journal")
	restarted, err := sequencer.Open(t.Context(), c.config)
	check(t, c.peer.Process.Signal(syscall.SIGCONT))
	if err != nil {
		return // refusing to start is right
	}
	c.sequencer = restarted
	awaitStatus(t, c.submit, "the node to catch up", func(s api.Status) bool { return s.Head.Height == 13 && s.Finalized.Height == 8 })
	for range 30 {
		diff := chain.NewDiff(nil)
		if _, err := c.sequencer.Extend(t.Context(), seal.Draft{Body: chain.NewBody(nil, diff), Diff: diff}); err != nil {
			return // and so is saying that the branch is dead
		}
	}
	time.Sleep(5 * time.Second)
	if s := awaitStatus(t, c.follower.Client, "a status", anyStatus); s.Head.Height == 13 {
		t.Errorf("the sequencer has signed up to block %d without an error, and the network is still at %d", c.sequencer.Head().Height, s.Head.Height)
	}
}
