package node

import "time"

// Drain takes the node out of a load balancer, and is called before Close. For some time /readyz fails
// while all else goes on. Then the ports close, once the calls in flight have been answered.
func (n *Node) Drain(d time.Duration) {
	if d > 0 && n.ctx.Err() == nil {
		n.cfg.Log.Info("draining: /readyz now fails, but calls are still answered", "for", d.String())
		n.ports.drain()
		select {
		case <-time.After(d):
		case <-n.Done():
		}
	}
	n.ports.stop()
}
