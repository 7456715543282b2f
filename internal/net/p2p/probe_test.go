package p2p

import (
	"testing"

	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/internal/util/version"
)

func TestAProbeTellsWhetherTheOtherTransportAnswersAndLeavesTheConnectionAlone(t *testing.T) {
	for name, c := range map[string]struct {
		Config
		tcp, answers bool
	}{
		"from QUIC to both":       {answers: true},
		"from TCP to both":        {tcp: true, answers: true},
		"from QUIC to QUIC alone": {Config: Config{NoTCP: true}},
		"from TCP to TCP alone":   {Config: Config{NoUDP: true}, tcp: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.Listen = lastingAddress(t)
			a, b := start(t, Config{}), start(t, c.Config)
			dial, answer := a.Dial, make(chan bool, 1)
			if c.tcp {
				dial = a.DialTCP
			}
			a.Call(func() {
				dial(b.Self(), func(p *machine.Peer, err error) {
					if err != nil || p.TCP != c.tcp {
						t.Errorf("the dial gave %+v, %v", p, err)
						close(answer)
						return
					}
					a.Probe(p, func(answered bool) { answer <- answered })
				})
			})
			if got := <-answer; got != c.answers {
				t.Errorf("the probe gave %v", got)
			}
			b.await("the one connection", func() bool { return len(b.peers) == 1 && b.left == 0 })
		})
	}
}

func TestAPeerCanBeAskedForItsVersion(t *testing.T) {
	overBoth(t, func(t *testing.T, cfg Config) {
		a, answer := start(t, cfg), make(chan string, 1)
		toB, _ := connect(a, start(t, cfg))
		a.Call(func() { a.AskVersion(toB, func(version string) { answer <- version }) })
		if got := <-answer; got != version.String() {
			t.Errorf("it is %q", got)
		}
	})
}
