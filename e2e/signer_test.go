package e2e

import (
	"crypto/rand"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/client"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
	"github.com/tessel-network/tessel/sequencer"
)

// The disk of the sequencer's node fills, so the node stops just after it has accepted a block,
// and is down for the next. The signer has a journal, and does what Seal's comment asks.
//
// At a gigabit or more the block reaches the peer before the node has stopped, and this passes.
// So run it as root, at 100 Mbit/s:
//
//	unshare -mn sh -c 'ip link set lo up mtu 1500 && tc qdisc add dev lo root tbf rate 100mbit burst 64k latency 50ms &&
//		go test ./e2e -run TestNoSealedBlockIsLostToAFullDisk'
func TestNoSealedBlockIsLostToAFullDiskAtTheSequencersNode(t *testing.T) {
	testmark.Slow(t)
	keys := refchain.NewNetwork(1)
	text, err := json.Marshal(keys.Genesis)
	check(t, err)
	genesis := filepath.Join(t.TempDir(), "genesis.json")
	check(t, os.WriteFile(genesis, text, 0o644))
	up := func(api.Status) bool { return true }
	peer, own := newPlace(t, genesis), newPlace(t, genesis)
	disk := filepath.Dir(own.datadir)
	if err := exec.Command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", disk).Run(); err != nil {
		t.Skip("cannot mount a tmpfs:", err)
	}
	t.Cleanup(func() { exec.Command("umount", disk).Run() })
	launch(t, peer.args()...)
	ownArgs := own.args("--pin", awaitStatus(t, peer.Client, "the peer", up).Addresses[0])
	process := launch(t, ownArgs...)
	awaitStatus(t, own.Client, "the node", up)

	node := client.NewAdmin(filepath.Join(own.datadir, "admin.sock"))
	defer node.Close()
	signer, err := sequencer.Open(t.Context(), sequencer.Config{Genesis: keys.Genesis, Key: keys.SequencerKey, Node: node, Journal: t.TempDir()})
	check(t, err)
	defer signer.Close()
	next := func() (*seal.Sealed, error) {
		transaction := make([]byte, 1_000_000)
		rand.Read(transaction)
		block := signer.Begin(t.Context(), time.Time{})
		check(t, block.Append(transaction, chain.Write{Key: []byte("key"), Value: transaction[:8]}))
		return block.Seal(t.Context())
	}
	for height := range uint64(3) {
		_, err := next()
		check(t, err)
		awaitStatus(t, peer.Client, "a block", liveAt(height+1))
	}

	filler := filepath.Join(disk, "filler")
	_ = os.WriteFile(filler, make([]byte, 32<<20), 0o644)
	var refused []*seal.Sealed
	for range 2 {
		if sealed, err := next(); err != nil {
			refused = append(refused, sealed)
		}
		<-process.Exited
	}
	at, _ := peer.Status(t.Context())
	t.Logf("the node exited with %d; Seal failed %d times; the peer is at block %d", process.ProcessState.ExitCode(), len(refused), at.Head.Height)
	check(t, os.Remove(filler))
	launch(t, ownArgs...)
	for _, sealed := range refused {
		await(t, "the node to take a block again", func() bool { return sealed.SubmitTo(t.Context(), node) == nil })
	}
	for range 5 {
		if _, err := next(); err != nil {
			return // the signer has been told
		}
		time.Sleep(500 * time.Millisecond)
	}
	var status api.Status
	for deadline := time.Now().Add(15 * time.Second); status.Head != signer.Head().Ref(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("Seal has confirmed block %d, and the chain stands at block %d", signer.Head().Height, status.Head.Height)
		}
		status, _ = peer.Status(t.Context())
	}
}
