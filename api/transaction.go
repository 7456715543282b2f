package api

import "github.com/tessel-network/tessel/chain"

// MaxTransactionBytes bounds what a node forwards. It is go-ethereum's limit too.
const MaxTransactionBytes = 128 << 10

// ForwardedHeader is the HTTP header that marks a node's own call of tessel_sendTransaction. No node forwards such a call again.
const ForwardedHeader = "Tessel-Forwarded"

// ErrOutcomeUnknown means that a transaction was sent on, and that the sequencer may or may not have accepted it.
var ErrOutcomeUnknown = &Error{Code: -32006, Message: "outcome unknown"}

// Transaction is the parameters of tessel_sendTransaction. Only the sequencer knows what the bytes mean.
type Transaction struct {
	Transaction chain.Bytes `json:"transaction"`
}

// Check fails if no node would forward the transaction.
func (t Transaction) Check() error {
	if len(t.Transaction) == 0 {
		return ErrInvalidParams.With("transaction is missing or empty")
	}
	if len(t.Transaction) > MaxTransactionBytes {
		return ErrLimit.With("a transaction has at most %d bytes, and this one has %d", MaxTransactionBytes, len(t.Transaction))
	}
	return nil
}
