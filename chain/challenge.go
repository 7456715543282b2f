package chain

import "fmt"

// Challenge is a digest of the nonces that starting nodes have drawn, and of the highest block
// that the signer's node knows to be final. A header that carries it was signed after all of
// those nonces were drawn. The zero value covers none.
type Challenge [22]byte

// MarshalText writes the challenge as 0x hex.
func (c Challenge) MarshalText() ([]byte, error) { return Bytes(c[:]).AppendText(nil) }

// UnmarshalText reads 0x hex.
func (c *Challenge) UnmarshalText(text []byte) error {
	var b Bytes
	if err := b.UnmarshalText(text); err != nil {
		return err
	}
	if len(b) != len(c) {
		return fmt.Errorf("a challenge has %d bytes, not %d", len(c), len(b))
	}
	*c = Challenge(b)
	return nil
}
