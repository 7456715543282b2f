package api

import (
	"fmt"

	"github.com/tessel-network/tessel/chain"
)

// Error is a JSON-RPC error. Under errors.Is, two are equal if their codes are.
type Error struct {
	Code    int       `json:"code"`
	Message string    `json:"message"`
	Data    ErrorData `json:"data,omitzero"`
}

// ErrorData is what a program may need to know of an error besides its code.
type ErrorData struct {
	// Behind comes with ErrPruned from a node that lacks a subscriber's blocks, but may yet get them.
	Behind bool `json:"behind,omitzero"`
	// Invalid comes with ErrRejected for a block that breaks a rule, or follows one that does.
	Invalid bool `json:"invalid,omitzero"`
	// Unpublished comes with ErrRejected for a certificate that failed the node's check, and so went no further.
	Unpublished bool `json:"unpublished,omitzero"`
}

// The errors of JSON-RPC 2.0, and then Tessel's own.
var (
	ErrParse          = &Error{Code: -32700, Message: "not JSON"}
	ErrInvalidRequest = &Error{Code: -32600, Message: "invalid request"}
	ErrNoMethod       = &Error{Code: -32601, Message: "no such method"}
	ErrInvalidParams  = &Error{Code: -32602, Message: "invalid parameters"}
	ErrInternal       = &Error{Code: -32603, Message: "internal error"}

	ErrRejected = &Error{Code: -32000, Message: "rejected"}
	ErrNotLive  = &Error{Code: -32001, Message: "not live"}
	ErrUnknown  = &Error{Code: -32002, Message: "unknown or not yet here"}
	ErrTooOld   = &Error{Code: -32003, Message: "older than maxAgeMs"}
	ErrPruned   = &Error{Code: -32004, Message: "no longer retained"}
	ErrLimit    = &Error{Code: -32005, Message: "over a limit"}
)

func (e *Error) Error() string { return e.Message }

// Is compares codes. An error with Data.Invalid is also chain.ErrInvalid.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return (ok && other.Code == e.Code) || (e.Data.Invalid && target == chain.ErrInvalid)
}

// With returns the same error with details added.
func (e *Error) With(format string, args ...any) *Error {
	return &Error{Code: e.Code, Message: e.Message + ": " + fmt.Sprintf(format, args...), Data: e.Data}
}
