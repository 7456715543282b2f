package engineapi

import (
	"strings"
	"testing"

	"github.com/tessel-network/tessel/internal/util/testport"
)

func TestAKeyInASourcesURLStaysOutOfErrors(t *testing.T) {
	source, err := Dial("http://me:password@" + testport.Address(t) + "/v1/apikey")
	check(t, err)
	_, err = (&Finalizer{Source: source}).settled(t.Context())
	if err == nil || strings.Contains(err.Error(), "password") || strings.Contains(err.Error(), "apikey") {
		t.Error("it gave", err)
	}
}
