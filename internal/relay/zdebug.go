package relay

import (
	"fmt"
	"os"
)

var dbg = os.Getenv("DBG") != ""
var Dbg func() string

func (r *Relay) debug() {
	now := r.env.Now()
	if !dbg || now.UnixMilli()%4000 >= 250 {
		return
	}
	l := r.env.Link()
	if !r.uplink.publishing() {
		return
	}
	o := &r.uplink.publisher.overload
	fmt.Printf("T %d best %d up %.0f backlog %.1f bulk %.1f vq %.1f since %d demand %.0f wholes %v granted %d drained %.0f peers %d beyond %v\n", now.Unix()%1000, r.chain.Best().Height, l.Up*8/1000, l.UpBacklog.Seconds(), l.BulkBacklog.Seconds(), o.queueBytes/l.Up, o.since, o.demand*8/1000, r.uplink.publisher.wholes, r.uplink.granted(), l.Drained*8/1000, len(r.peers), l.FullBeyond)
}
