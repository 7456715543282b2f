package jsonrpc

import (
	"net/http"
	"slices"
)

const (
	// A head is a request's line and headers. Those of one client's calls differ only in
	// Content-Length. A connection remembers keptHeads of them, each up to maxKeptHeadBytes.
	keptHeads        = 4
	maxKeptHeadBytes = 512
)

// knownHeads are the heads of a connection's last plain calls. The same bytes can
// only be parsed and judged the same way again, so a head that is repeated needs
// neither. That saves an eighth of a query's time, and half of its garbage.
type knownHeads []knownHead

type knownHead struct {
	text      string
	bodyBytes int // of the call that follows
	from      sender
}

func (k knownHeads) find(head []byte) (knownHead, bool) {
	for _, known := range k {
		if known.text == string(head) {
			return known, true
		}
	}
	return knownHead{}, false
}

// learn is given a request that has been admitted, and its head. It keeps the head of
// a call for which nothing has to be done but to read its body and to answer.
func (k *knownHeads) learn(head string, r *http.Request, from sender) {
	if !isCall(r) || isLast(r) || isForwarded(r) || r.ContentLength <= 0 || r.Header["Origin"] != nil || r.Header["Expect"] != nil {
		return
	}
	if len(*k) == keptHeads {
		*k = slices.Delete(*k, 0, 1)
	}
	*k = append(*k, knownHead{head, int(r.ContentLength), from})
}

func isCall(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Path == "/" }

func isUpgrade(r *http.Request) bool {
	return r.Method == http.MethodGet && r.ContentLength == 0 && r.Header.Get("Sec-Websocket-Key") != ""
}

// isLast reports whether the connection ends after a request.
func isLast(r *http.Request) bool { return r.Close || !r.ProtoAtLeast(1, 1) }
