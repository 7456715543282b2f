package node

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/dev/refchain"
	"github.com/tessel-network/tessel/internal/util/testmark"
	"github.com/tessel-network/tessel/proof"
	"github.com/tessel-network/tessel/seal"
)

func TestRevocationsDuringTheRepairOfAStateEndOnTheTrueChain(t *testing.T) {
	testmark.Long(t)
	t.Run("without finality", func(t *testing.T) { revokeDuringRepair(t, false, 20) })
	t.Run("with finality", func(t *testing.T) { revokeDuringRepair(t, true, 20) })
	t.Run("with the undo history damaged too", func(t *testing.T) { revokeDuringRepair(t, true, 2000) })
}

func revokeDuringRepair(t *testing.T, final bool, places int) {
	cfg := ruledConfig(vfs.NewMem())
	cfg.History, cfg.UploadBytesPerSecond = AllHistory, 2<<20
	source, fs := run(t, cfg), vfs.NewMem()
	cfg = ruledConfig(fs, source)
	n, key, state := run(t, cfg), keys.SequencerKey, map[string][]byte{}
	extend := func(parent *chain.Header, writes ...chain.Write) *chain.Header {
		for _, w := range writes {
			state[string(w.Key)] = w.Value
		}
		diff := chain.NewDiff(writes)
		b, err := seal.Sequencer{Key: key}.Seal(seal.Draft{Parent: parent, Body: chain.NewBody(nil, diff), Diff: diff, StateRoot: proof.Root(state)})
		must(t, err)
		must(t, source.SubmitBlock(t.Context(), b.Block))
		return b.Header
	}
	says := func(word string) chain.Write { return chain.Write{Key: []byte("k"), Value: []byte(word)} }
	tip := source.head()
	for range 6 {
		writes := []chain.Write{says("true")}
		for i := range 600 {
			w := chain.Write{Key: fmt.Append(nil, tip.Height, "/", i), Value: make([]byte, 1000)}
			_, _ = rand.NewChaCha8(proof.PathOf(w.Key)).Read(w.Value)
			writes = append(writes, w)
		}
		tip = extend(tip, writes...)
	}
	if final {
		must(t, source.ForceCertificate(t.Context(), certificateOf(tip)))
		await(t, "finality", func() bool { return n.Status().Finalized == tip.Ref() })
	}
	extend(tip, says("stolen"))
	awaitAnswer(t, n, "stolen")
	must(t, n.Close())

	dir := cfg.DataDir + "/" + StateDir
	names, err := fs.List(dir)
	must(t, err)
	for _, name := range names {
		if info, err := fs.Stat(dir + "/" + name); err == nil && !info.IsDir() && info.Size() > 100_000 {
			f, err := fs.OpenReadWrite(dir+"/"+name, vfs.WriteCategoryUnspecified)
			must(t, err)
			for range places {
				_, err = f.WriteAt([]byte("garbled"), rand.Int64N(info.Size()-7))
				must(t, err)
			}
			must(t, f.Close())
		}
	}
	n = run(t, cfg)
	readsAll := func() bool {
		for key, want := range state {
			if _, values, err := n.Get(api.Latest, []byte(key)); err != nil {
				return false
			} else if key != "k" && !bytes.Equal(values[0], want) {
				t.Fatalf("%s has a wrong value", key)
			}
		}
		return true
	}
	for i := range uint64(5) { // each key's only block is voided by the next record
		readsAll()
		time.Sleep(rand.N(10 * time.Millisecond << rand.N(7)))
		r := source.genesis().NextRecord()
		key = refchain.NewNetwork(10 + i).SequencerKey
		r.Sequencers = []chain.Sequencer{r.Sequencers[0], {FromHeight: tip.Height + 1, PublicKey: refchain.Public(key)}}
		must(t, source.SubmitRules(t.Context(), refchain.SignRecord(r, 1), true))
		extend(tip, says(fmt.Sprint("heir", i)))
	}
	awaitAnswer(t, n, "heir4")
	await(t, "every value", func() bool { must(t, context.Cause(n.ctx)); return readsAll() })
	if bans := n.Report().Bans; len(bans) > 0 {
		t.Errorf("it has banned %v", bans)
	}
}

func TestANewNodeReportsNoLostStateAfterARevocation(t *testing.T) {
	n := run(t, ruledConfig(vfs.NewMem()))
	fork := grow(t, keys.SequencerKey, "true", 3, n)
	must(t, n.ForceCertificate(t.Context(), certificateOf(fork)))
	await(t, "finality", func() bool { return n.Status().Finalized == fork.Ref() })
	grow(t, keys.SequencerKey, "stolen", 2, n)
	must(t, n.SubmitRules(t.Context(), rotationOf(n, fork.Height+1, heir.SequencerKey), true))
	awaitAnswer(t, n, "true3")
	if damaged := n.core.Stages.View().Status().Counters.Damaged; damaged > 0 {
		t.Errorf("it counts %d pieces as damaged", damaged)
	}
}
