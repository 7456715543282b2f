package node

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/internal/ops/offline"
	"github.com/tessel-network/tessel/proof"
)

// exportOf runs `db export` on a stopped node, and reports whether `db check` then passes.
func exportOf(t *testing.T, cfg Config, fs vfs.FS) (file []byte, sound bool, exportErr error) {
	data, err := offline.Open(toolOptions(cfg, fs))
	must(t, err)
	defer data.Close()
	var out bytes.Buffer
	_, _, exportErr = data.Export(t.Context(), &out, 1, 2)
	report, err := data.Check(t.Context())
	must(t, err)
	return out.Bytes(), report.Sound(), exportErr
}

func toolOptions(cfg Config, fs vfs.FS) offline.Options {
	return offline.Options{FS: fs, Genesis: cfg.Genesis, BlocksDir: fs.PathJoin(cfg.DataDir, BlocksDir), StateDir: fs.PathJoin(cfg.DataDir, StateDir)}
}

// A hash does not cover the signature, so a retired key can sign a true header again.
func TestATrueHeaderThatARetiredKeySignedAgainCostsNoDirectory(t *testing.T) {
	for name, certified := range map[string]bool{"unfinal": false, "final": true} {
		t.Run(name, func(t *testing.T) {
			fs := vfs.NewMem()
			sourceConfig, cfg := config(vfs.NewMem()), config(fs)
			sourceConfig.Genesis = rotatedAt(2)
			source, late := run(t, sourceConfig), run(t, cfg)
			first := child(source.head())
			copied := child(first.Header)
			original := &chain.Block{Header: copied.Header.Fields.Sign(secondKey), Body: copied.Body, Diff: copied.Diff}
			for n, second := range map[*Node]*chain.Block{source: original, late: copied} {
				must(t, n.SubmitBlock(t.Context(), first))
				must(t, n.SubmitBlock(t.Context(), second))
				await(t, "the block", func() bool { return n.head().Hash() == original.Header.Hash() })
			}
			if certified {
				must(t, late.ForceCertificate(t.Context(), certificateOf(original.Header)))
				await(t, "finality", func() bool { return late.Status().Finalized == original.Header.Ref() })
			}
			must(t, late.Close())

			cfg.Genesis = rotatedAt(2)
			must(t, run(t, cfg).Close())
			if _, sound, err := exportOf(t, cfg, fs); err == nil || sound == certified {
				t.Errorf("without the signature, an export gave %v, and the check's verdict of sound is %v", err, sound)
			}
			if _, err := offline.WithFinalState(toolOptions(cfg, fs), func(at *chain.Header, _ func(proof.Prefix) (*proof.Chunk, error)) error {
				t.Errorf("a state file would be given the header of block %s", at.Ref())
				return io.EOF
			}); err == nil {
				t.Error("the final state was lent")
			}

			cfg.Bootstrap = source.Addresses()[:1]
			corrected, thirdConfig := run(t, cfg), config(vfs.NewMem())
			thirdConfig.Genesis, thirdConfig.Bootstrap = cfg.Genesis, corrected.Addresses()[:1]
			third := run(t, thirdConfig)
			for _, n := range []*Node{corrected, third} {
				await(t, "the block", func() bool { return n.head().Hash() == original.Header.Hash() })
				b, err := n.Block(api.AtHeight(2))
				must(t, err)
				must(t, cfg.Genesis.VerifyHeader(b.Header))
			}
			await(t, "the end of the gap", func() bool { return len(corrected.core.Stages.Status().Gaps) == 0 })
			for _, n := range []*Node{source, corrected, third} {
				if bans := n.Report().Bans; len(bans) > 0 {
					t.Errorf("an honest node is banned: %+v", bans)
				}
			}
			must(t, corrected.Close())
			if file, sound, err := exportOf(t, cfg, fs); err != nil || !sound || !bytes.Contains(file, original.Header.Encode()) {
				t.Errorf("with the signature, an export gave %v, and the check's verdict of sound is %v", err, sound)
			}
		})
	}
}
