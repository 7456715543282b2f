package api

import "fmt"

// Error is a JSON-RPC error. Under errors.Is, two are equal if their codes are.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

// The errors of JSON-RPC 2.0, and then Tessel's own.
var (
	ErrParse          = &Error{-32700, "not JSON"}
	ErrInvalidRequest = &Error{-32600, "invalid request"}
	ErrNoMethod       = &Error{-32601, "no such method"}
	ErrInvalidParams  = &Error{-32602, "invalid parameters"}
	ErrInternal       = &Error{-32603, "internal error"}

	ErrRejected = &Error{-32000, "rejected"}
	ErrNotLive  = &Error{-32001, "not live"}
	ErrUnknown  = &Error{-32002, "unknown or not yet here"}
	ErrTooOld   = &Error{-32003, "older than maxAgeMs"}
	ErrPruned   = &Error{-32004, "no longer retained"}
	ErrLimit    = &Error{-32005, "over a limit"}
)

func (e *Error) Error() string { return e.Message }

// Is compares codes.
func (e *Error) Is(target error) bool {
	other, ok := target.(*Error)
	return ok && other.Code == e.Code
}

// With returns the same error with details added.
func (e *Error) With(format string, args ...any) *Error {
	return &Error{e.Code, e.Message + ": " + fmt.Sprintf(format, args...)}
}
