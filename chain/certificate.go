package chain

import (
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
)

const (
	certificateDomain   = "tessel/finality\x02"
	rawCertificateBytes = len(certificateDomain) + 8 + 32 + 8 + 32
	// CertificateBytes is the length of an encoded certificate.
	CertificateBytes = rawCertificateBytes + ed25519.SignatureSize
)

// Certificate says that a block is final. Its fields must not be changed.
type Certificate struct {
	Network
	Block     Ref
	signature [ed25519.SignatureSize]byte
	signer    atomic.Pointer[Bytes]
}

// SignCertificate declares a block final.
func SignCertificate(network Network, block Ref, key ed25519.PrivateKey) *Certificate {
	c := &Certificate{Network: network, Block: block}
	digest := c.digest()
	copy(c.signature[:], ed25519.Sign(key, digest[:]))
	return c
}

// SignCertificateWith is SignCertificate for an Ed25519 key that may be held elsewhere, as in an HSM.
func SignCertificateWith(network Network, block Ref, key crypto.Signer) (*Certificate, error) {
	c := &Certificate{Network: network, Block: block}
	digest := c.digest()
	signature, err := key.Sign(nil, digest[:], crypto.Hash(0))
	if err != nil {
		return nil, fmt.Errorf("signing the certificate for block %s: %w", block, err)
	}
	copy(c.signature[:], signature)
	return c, nil
}

// SignedBy is for a signer that has no genesis. Anyone else wants Genesis.VerifyCertificate.
func (c *Certificate) SignedBy(key crypto.PublicKey) bool {
	public, _ := key.(ed25519.PublicKey)
	digest := c.digest()
	return len(public) == ed25519.PublicKeySize && ed25519.Verify(public, digest[:], c.signature[:])
}

// DecodeCertificate reads what Encode wrote. It does not check the signature.
func DecodeCertificate(b []byte) (*Certificate, error) {
	if isLater(b, certificateDomain) {
		return nil, ErrLaterVersion
	}
	if len(b) != CertificateBytes || string(b[:len(certificateDomain)]) != certificateDomain {
		return nil, errors.New("not a version 2 finality certificate")
	}
	b = b[len(certificateDomain):]
	c := &Certificate{
		Network: Network{binary.BigEndian.Uint64(b), Hash(b[8:40])},
		Block:   Ref{binary.BigEndian.Uint64(b[40:]), Hash(b[48:80])},
	}
	copy(c.signature[:], b[80:])
	return c, nil
}

// Encode returns the signed bytes followed by the signature.
func (c *Certificate) Encode() []byte { return append(c.raw(), c.signature[:]...) }

func (c *Certificate) digest() Hash { return sha256.Sum256(c.raw()) }

func (c *Certificate) raw() []byte {
	b := append(make([]byte, 0, CertificateBytes), certificateDomain...)
	b = c.Network.append(b)
	b = binary.BigEndian.AppendUint64(b, c.Block.Height)
	return append(b, c.Block.Hash[:]...)
}
