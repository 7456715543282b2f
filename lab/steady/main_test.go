package steady_test

import (
	"testing"

	"github.com/tessel-network/tessel/internal/util/hugepages"
)

func TestMain(m *testing.M) {
	hugepages.Prefer(4 << 30) // for the scenarios that run side by side
	m.Run()
}
