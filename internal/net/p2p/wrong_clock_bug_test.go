package p2p

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/quic-go/quic-go"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// libp2p makes a certificate that is valid from an hour before the node's start, and checks a
// peer's against the local clock. So two nodes whose clocks differ by more than an hour fail the
// QUIC handshake, and since the other end has answered, TCP is never tried.
// e2e/wrong_clock_bug.sh shows that with real nodes. This checks the certificate as a peer would.
func TestBugAPeerWithAnotherClockAcceptsTheCertificate(t *testing.T) {
	testmark.KnownBug(t, "B53")
	node := start(t, Config{})
	key, _, _ := crypto.GenerateEd25519Key(nil)
	for _, behind := range []time.Duration{0, 2 * time.Hour, 20 * 365 * 24 * time.Hour} {
		security, _ := must(libp2ptls.NewIdentity(key)).ConfigForPeer("")
		security.VerifyPeerCertificate = nil
		security.VerifyConnection = func(state tls.ConnectionState) error {
			theirs, pool := state.PeerCertificates[0], x509.NewCertPool()
			pool.AddCert(theirs)
			_, err := theirs.Verify(x509.VerifyOptions{Roots: pool, CurrentTime: time.Now().Add(-behind)})
			if invalid, ok := errors.AsType[x509.CertificateInvalidError](err); ok && invalid.Reason == x509.Expired {
				return err
			}
			return nil
		}
		socket, _ := bystander(t, "127.0.0.2")
		c, err := quic.Dial(t.Context(), socket, node.quic.listening.socket.LocalAddr(), security, nil)
		if err != nil {
			t.Errorf("a peer whose clock is %v behind the node's cannot connect: %v", behind, err)
			continue
		}
		c.CloseWithError(0, "")
	}
}
