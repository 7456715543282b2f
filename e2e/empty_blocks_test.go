package e2e

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/seal"
)

// A request for 2,048 empty blocks takes 90 KB, the fetcher makes up to 48 of them in one turn,
// and a control stream whose queue passes 1 MiB is taken for a peer that does not read.
func TestCatchingUpOnEmptyBlocksDropsNoHonestPeer(t *testing.T) {
	testmark.Long(t)
	const blocks = 60_000
	genesis, file := emptyBlocksArchive(t, blocks)
	holder, newcomer := newPlace(t, genesis), newPlace(t, genesis)
	if out, err := exec.Command(program, "db", "import", file, "--genesis", genesis, "--datadir", holder.datadir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	launch(t, holder.args("--history", "all", "--allow-stale-start")...)
	address := awaitStatus(t, holder.Client, "the holder", liveAt(blocks)).Addresses[0]

	p := launch(t, newcomer.args("--bootstrap", address)...)
	drops := 0
	status := awaitStatus(t, newcomer.Client, "the tip", func(s api.Status) bool {
		log, _ := os.ReadFile(p.Log)
		drops = strings.Count(string(log), "did not read what it was sent")
		return s.Head.Height == blocks || drops == 3
	})
	if drops > 0 {
		t.Errorf("by block %d it had dropped its only peer %d times, for not reading", status.Head.Height, drops)
	}
}

// emptyBlocksArchive writes a genesis, and what `tessel db export` would of a final chain of empty blocks.
func emptyBlocksArchive(t *testing.T, count uint64) (genesis, archive string) {
	network, dir := refchain.NewNetwork(1), t.TempDir()
	genesis, archive = filepath.Join(dir, "genesis.json"), filepath.Join(dir, "blocks")
	text, err := json.Marshal(network.Genesis)
	check(t, err)
	check(t, os.WriteFile(genesis, text, 0o600))

	diff := chain.NewDiff(nil)
	body, first := chain.NewBody(nil, diff), network.Genesis.Block().Header
	var headers []byte
	last := first
	for range count {
		draft := seal.Draft{Parent: last, Body: body, Diff: diff, Uncoded: true, Time: time.UnixMilli(int64(last.TimeMs) + 2000)}
		sealed, err := seal.Sequencer{Key: network.SequencerKey}.Seal(draft)
		check(t, err)
		last, headers = sealed.Header, append(headers, sealed.Header.Encode()...)
	}

	file, err := os.Create(archive)
	check(t, err)
	defer file.Close()
	out, hash := bufio.NewWriter(file), first.Hash()
	out.WriteString("tessel/archive\x00\x03")
	out.Write(hash[:])
	binary.Write(out, binary.BigEndian, [2]uint64{1, count})
	out.Write(chain.SignCertificate(network.Genesis.Network(), last.Ref(), network.FinalityKey).Encode())
	out.Write(headers)
	for range count {
		out.Write(body.Bytes())
	}
	check(t, out.Flush())
	return genesis, archive
}
