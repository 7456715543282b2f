package seal_test

import (
	"context"
	"crypto"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tessel-network/tessel/api"
	"github.com/tessel-network/tessel/chain"
	"github.com/tessel-network/tessel/seal"
)

var (
	settled = chain.Ref{Height: 5, Hash: chain.Hash{1}}
	rival   = chain.Ref{Height: 5, Hash: chain.Hash{2}}
)

// watchedNode has only the settled block.
type watchedNode struct {
	asked     func()
	submitted []*chain.Certificate
}

func (n *watchedNode) CheckCertifiable(_ context.Context, block, _ chain.Ref) error {
	if n.asked != nil {
		n.asked()
	}
	if block != settled {
		return errors.New("no such block")
	}
	return nil
}

func (n *watchedNode) SubmitCertificate(_ context.Context, c *chain.Certificate) error {
	n.submitted = append(n.submitted, c)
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
	return &seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey, FS: fs, Dir: dir}
}

func TestAWatcherDoesNotSignWhatItsNodeRefusesAndCanBeCorrected(t *testing.T) {
	node, key := new(watchedNode), &remoteKey{Signer: network.FinalityKey}
	watcher := seal.Watcher{Network: network.Genesis.Network(), Key: key}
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

// reorgingNode approves any block, and then takes a while to refuse its certificate.
type reorgingNode struct{ refusesAfter time.Duration }

func (reorgingNode) CheckCertifiable(context.Context, chain.Ref, chain.Ref) error { return nil }

func (n reorgingNode) SubmitCertificate(ctx context.Context, _ *chain.Certificate) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(n.refusesAfter):
		return &api.Error{Code: api.ErrRejected.Code, Data: api.ErrorData{Unpublished: true}}
	}
}

func TestADeadlineAmidAReorgBindsTheWatcherOnlyIfItsNodeNeverAnswers(t *testing.T) {
	for refusesAfter, want := range map[time.Duration]chain.Ref{10 * time.Second: {}, time.Hour: settled} {
		synctest.Test(t, func(t *testing.T) {
			w := seal.Watcher{Network: network.Genesis.Network(), Key: network.FinalityKey}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := time.Now()
			if err := w.Certify(ctx, reorgingNode{refusesAfter}, settled); err == nil || w.Last != want || time.Since(began) > 12*time.Second {
				t.Errorf("after %s its last block is %s: %v", time.Since(began), w.Last, err)
			}
		})
	}
}
