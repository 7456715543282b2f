package p2p

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// creditedStream lets a write through only as fast as the far end of a pipe makes room.
type creditedStream struct {
	Stream
	pipe net.Conn
}

func (s creditedStream) Write(p []byte) (int, error)         { return s.pipe.Write(p) }
func (s creditedStream) SetWriteDeadline(at time.Time) error { return s.pipe.SetWriteDeadline(at) }

// answerInSteps sends an answer to a TCP peer that takes a piece in 50 s, and gives credit for so many at a time.
func answerInSteps(t *testing.T, pieces int64) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go func() {
			defer near.Close()
			var answer excerpt
			answer.Size, answer.Bytes = 48*writePiece, make([]byte, 48*writePiece)
			began, l := time.Now(), &sendQueue{conn: &conn{session: &session{}}}
			if err := l.writeFrames(creditedStream{pipe: near}, []outgoing{{message: answer, size: len(answer.Bytes)}}); err != nil {
				t.Errorf("it was cut off after %v: %v", time.Since(began), err)
			}
		}()
		for {
			if _, err := io.CopyN(io.Discard, far, pieces*writePiece); err != nil {
				return
			}
			time.Sleep(time.Duration(pieces) * 50 * time.Second)
		}
	})
}

func TestASlowTCPPeerThatGivesCreditInSmallStepsIsKept(t *testing.T) {
	answerInSteps(t, 2)
}

func TestASlowTCPPeerThatGivesCreditInLargeStepsIsKept(t *testing.T) {
	for _, pieces := range []int64{3, 4, 16} {
		answerInSteps(t, pieces)
	}
}
