package client

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/tessel-network/tessel/api"
)

// maxMessageRunes is above the longest message of an honest node.
const maxMessageRunes = 2000

// printable escapes whatever a terminal or a log would act on, so that a server's words cannot pass for our own.
func printable(text string) string {
	var b strings.Builder
	for _, r := range text {
		if strconv.IsPrint(r) {
			b.WriteRune(r)
		} else {
			b.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		}
	}
	return b.String()
}

func printableRefusal(e *api.Error) *api.Error {
	e.Message = printable(fmt.Sprintf("%.*s", maxMessageRunes, e.Message))
	return e
}

// excerpt is the beginning of a reply that is not a node's.
func excerpt(body []byte) string { return printable(fmt.Sprintf("%.200s", bytes.TrimSpace(body))) }
