package namedial

import (
	"context"
	"errors"
	"net"
	"testing"
)

func TestANameThatHasResolvedIsDialledWhileLookupsFailOrHangAndFollowedWhenItMoves(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	answers := make(chan []string)
	defer close(answers)
	d := Dialer{Lookup: func(context.Context, string) ([]string, error) {
		if addresses := <-answers; addresses != nil {
			return addresses, nil
		}
		return nil, errors.New("no such host")
	}}
	for _, step := range []struct {
		answer   []string
		connects bool
	}{{nil, false}, {[]string{"127.3.2.1"}, false}, {[]string{"127.3.2.1", "127.0.0.1"}, true}, {nil, true}} {
		ended := d.lookUp("a.test")
		answers <- step.answer
		<-ended
		ctx, cancel := context.WithCancel(t.Context())
		if step.answer == nil && !step.connects {
			cancel() // or it would wait for the next lookup
		}
		conn, err := d.DialContext(ctx, "tcp", "a.test:"+port)
		if cancel(); (err == nil) != step.connects {
			t.Fatalf("after the answer %v: %v", step.answer, err)
		} else if err == nil {
			conn.Close()
		}
	}
}
