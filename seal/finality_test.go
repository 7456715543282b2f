package seal_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
)

var (
	settled = chain.Ref{Height: 5, Hash: chain.Hash{1}}
	rival   = chain.Ref{Height: 5, Hash: chain.Hash{2}}

	settlesAll = seal.SettlerFunc(func(context.Context, chain.Ref) error { return nil })
)

// watchedNode has only the settled block.
type watchedNode struct {
	asked     func()
	submitted []*chain.Certificate
	record    *chain.Record
}

func (n *watchedNode) Rules(context.Context) (*chain.Record, error) { return n.record, nil }

func (n *watchedNode) CheckCertifiable(_ context.Context, block, _ chain.Ref) error {
	if n.asked != nil {
		n.asked()
	}
	if block != settled {
		return errors.New("no such block")
	}
	return nil
}

func (n *watchedNode) ForceCertificate(_ context.Context, c *chain.Certificate) error {
	n.submitted = append(n.submitted, c)
	if n.record != nil && c.SignedBy(ed25519.PublicKey(n.record.FinalityKey)) {
		return nil
	}
	return network.Genesis.VerifyCertificate(c)
}

// remoteKey is no ed25519.PrivateKey.
type remoteKey struct {
	crypto.Signer
	signatures int
}

func (k *remoteKey) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	k.signatures++
	return k.Signer.Sign(r, digest, o)
}

func watcherIn(fs vfs.FS, dir string) *seal.Watcher {
	return &seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey, Settler: settlesAll, FS: fs, Dir: dir}
}

func TestAWatcherDoesNotSignWhatItsNodeRefusesAndCanBeCorrected(t *testing.T) {
	node, key := new(watchedNode), &remoteKey{Signer: network.FinalityKey}
	watcher := seal.Watcher{Network: network.Genesis.Network(), Key: key, Settler: settlesAll}
	if err := watcher.Certify(t.Context(), node, rival); err == nil || key.signatures > 0 {
		t.Fatalf("it made %d signatures, and got %v", key.signatures, err)
	}
	if err := watcher.Certify(t.Context(), node, settled); err != nil || len(node.submitted) != 1 {
		t.Fatalf("it submitted %d certificates, and got %v", len(node.submitted), err)
	}
}

func TestAWatcherRemembersEveryCertificateThatLeftWhereverItsDiskFailed(t *testing.T) {
	for sound := 0; ; sound++ {
		disk, node, left := vfs.NewCrashableMem(), new(watchedNode), sound
		failing := errorfs.Wrap(disk, errorfs.InjectorFunc(func(errorfs.Op) error {
			if left--; left < 0 {
				return errorfs.ErrInjected
			}
			return nil
		}))
		err := watcherIn(failing, "/var/watcher").Certify(t.Context(), node, settled)
		restarted := watcherIn(disk.CrashClone(vfs.CrashCloneCfg{}), "/var/watcher")
		if len(node.submitted) > 0 {
			if _, err := restarted.Finalize(rival); err == nil {
				t.Fatalf("after a power cut at operation %d, it signed a rival", sound)
			}
		}
		if err := restarted.Certify(t.Context(), node, settled); err != nil {
			t.Fatalf("after a power cut at operation %d: %v", sound, err)
		}
		if err == nil {
			return
		} else if left >= 0 {
			t.Fatal("on a sound disk:", err)
		}
	}
}

// hasBoth would approve the rival too, if the watcher forgot its last block.
type hasBoth struct{ *watchedNode }

func (n hasBoth) CheckCertifiable(ctx context.Context, block, previous chain.Ref) error {
	if block == rival {
		return nil
	}
	return n.watchedNode.CheckCertifiable(ctx, block, previous)
}

func TestAWatcherSignsNothingOverADamagedRecord(t *testing.T) {
	dir := t.TempDir()
	certificate, err := watcherIn(nil, dir).Finalize(settled)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "last-certificate")
	for i := range chain.CertificateBytes {
		flipped := certificate.Encode()
		flipped[i] ^= 4
		for _, damaged := range [][]byte{flipped, flipped[:i]} {
			if err := os.WriteFile(path, damaged, 0o600); err != nil {
				t.Fatal(err)
			}
			if _, err := watcherIn(nil, dir).Finalize(rival); err == nil || !strings.Contains(err.Error(), path) {
				t.Fatalf("with damage at byte %d it got %v", i, err)
			}
			if err := watcherIn(nil, dir).Certify(t.Context(), hasBoth{new(watchedNode)}, rival); err == nil {
				t.Fatalf("with damage at byte %d it certified a rival", i)
			}
		}
	}
}

func TestTwoWatchersWithOneDirectorySignNoRivals(t *testing.T) {
	dir := t.TempDir()
	other := watcherIn(nil, dir)
	tryRival := func() {
		if _, err := other.Finalize(rival); err == nil {
			t.Error("the other watcher signed a rival")
		}
	}
	if err := watcherIn(nil, dir).Certify(t.Context(), &watchedNode{asked: tryRival}, settled); err != nil {
		t.Fatal(err)
	}
	tryRival()
}

// script is a watcher's node, signers, key and disk. It notes each step, and fails at one.
type script struct {
	crypto.Signer
	vfs.FS
	steps   []string
	failsAt string
	with    error
}

func (s *script) take(step string) error {
	if s.steps = append(s.steps, step); step == s.failsAt {
		return s.with
	}
	return nil
}

func (s *script) CheckCertifiable(context.Context, chain.Ref, chain.Ref) error {
	return s.take("check")
}
func (s *script) Settle(context.Context, chain.Ref) error                    { return s.take("settle") }
func (s *script) ForceCertificate(context.Context, *chain.Certificate) error { return s.take("force") }

func (s *script) Rules(context.Context) (*chain.Record, error) { return nil, nil }

func (s *script) Sign(r io.Reader, digest []byte, o crypto.SignerOpts) ([]byte, error) {
	if err := s.take("sign"); err != nil {
		return nil, err
	}
	return s.Signer.Sign(r, digest, o)
}

func (s *script) Rename(from, to string) error {
	if err := s.take("save"); err != nil {
		return err
	}
	return s.FS.Rename(from, to)
}

func scripted(failsAt string, with error) (*script, *seal.Watcher) {
	s := &script{Signer: network.FinalityKey, FS: vfs.NewMem(), failsAt: failsAt, with: with}
	return s, &seal.Watcher{Network: network.Genesis.Network(), Key: s, Settler: s, FS: s, Dir: "/watcher"}
}

func TestEveryTryTakesTheStepsInOrderAndNoErrorHidesAnEffect(t *testing.T) {
	order := []string{"check", "settle", "sign", "save", "force"}
	for i, step := range order {
		for _, cause := range []error{api.ErrRejected, io.ErrUnexpectedEOF} {
			s, w := scripted(step, cause)
			err := w.Certify(t.Context(), s, settled)
			unknown := step != "check" && (step != "settle" || cause != error(api.ErrRejected))
			if err == nil || errors.Is(err, api.ErrOutcomeUnknown) != unknown || (unknown && errors.Is(err, api.ErrRejected)) {
				t.Errorf("%q at the step %s gave %v", cause, step, err)
			}
			if !slices.Equal(s.steps, order[:i+1]) || (w.Last == settled) != (step == "force") {
				t.Errorf("with a failure at the step %s it took %v, and its last block is %s", step, s.steps, w.Last)
			}
			s.steps, s.failsAt = nil, ""
			if err := w.Certify(t.Context(), s, settled); err != nil || !slices.Equal(s.steps, order) {
				t.Errorf("after a failure at the step %s it took %v, and got %v", step, s.steps, err)
			}
		}
	}
}

// Finalize leaves what a watcher of 28fb20fa did when its submission failed: a certificate that nobody has settled.
func TestASavedCertificateLeavesOnlyOnceItIsCheckedAndSettled(t *testing.T) {
	for _, refuser := range []string{"check", "settle"} {
		s, w := scripted(refuser, api.ErrRejected)
		if _, err := w.Finalize(settled); err != nil {
			t.Fatal(err)
		}
		w.Last = chain.Ref{}
		err := w.Certify(t.Context(), s, settled)
		if !errors.Is(err, api.ErrOutcomeUnknown) || !strings.Contains(err.Error(), "ForceCertificate") || slices.Contains(s.steps, "force") {
			t.Errorf("with a refusal at the step %s it took %v, and got %v", refuser, s.steps, err)
		}
		if s.failsAt = ""; w.Certify(t.Context(), s, rival) == nil || w.Certify(t.Context(), s, settled) != nil {
			t.Errorf("after a refusal at the step %s it is not bound to its saved block", refuser)
		}
	}
}

func TestAWatcherWithNothingToSettleWithSignsNothing(t *testing.T) {
	s, w := scripted("", nil)
	w.Settler = nil
	if err := w.Certify(t.Context(), s, settled); !errors.Is(err, seal.ErrNoSettler) || len(s.steps) > 0 {
		t.Errorf("it took %v, and got %v", s.steps, err)
	}
}

func TestAWatcherGoesOverToTheRecordsFinalityKeyAndForgetsTheOldKeysCertificate(t *testing.T) {
	public, next, _ := ed25519.GenerateKey(nil)
	record := &chain.Record{FinalityKey: chain.Bytes(public), Certificate: chain.SignCertificate(network.Genesis.Network(), chain.Ref{Height: 2}, next).Encode()}
	for _, restarts := range []bool{false, true} {
		disk, node := vfs.NewMem(), &watchedNode{record: record}
		watcher := watcherIn(disk, "watcher")
		if _, err := watcher.Finalize(chain.Ref{Height: 99}); err != nil {
			t.Fatal(err)
		} else if restarts {
			watcher = watcherIn(disk, "watcher")
		}
		if err := watcher.Certify(t.Context(), node, settled); err == nil || !strings.Contains(err.Error(), fmt.Sprintf("%#x, which the watcher lacks", public)) {
			t.Fatal("without the key it has answered", err)
		}
		watcher.Keys = func() []crypto.Signer { return []crypto.Signer{next} }
		if err := watcher.Certify(t.Context(), node, settled); err != nil || len(node.submitted) != 1 || !node.submitted[0].SignedBy(public) {
			t.Fatalf("it has submitted %v, and answered %v", node.submitted, err)
		}
		if _, err := watcher.Finalize(rival); err == nil {
			t.Error("it has signed a rival with the new key")
		}
	}
}
