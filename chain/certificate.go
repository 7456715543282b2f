package chain

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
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

// DecodeCertificate reads what Encode wrote. It does not check the signature.
func DecodeCertificate(b []byte) (*Certificate, error) {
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
