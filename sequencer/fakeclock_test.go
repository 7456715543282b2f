package sequencer_test

import "github.com/tessel-network/tessel/internal/util/testmark"

var onFakeClock = testmark.OnFakeClock
