package main

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
)

const cutOff = "cut off"

// lapseMs is how long a node that gets no data may refuse queries, with time to spare.
const lapseMs = 10_000 + 3_000

// An outage is a time for which a node's packets to or from its peers were lost.
type outage struct {
	span
	Deaf bool // nothing reached it
}

// prepareCuts makes a routing table that loses packets silently, and lets rules
// come before the loopback's. It needs Linux, root and a network namespace of its own.
func prepareCuts() error {
	if links, err := net.Interfaces(); err != nil || len(links) != 1 {
		return errors.New("--cut-offs changes routes, so run it under unshare -n")
	}
	for _, args := range []string{"link set lo up", "tuntap add void mode tun", "link set void up",
		"route add default dev void table 7", "rule add pref 100 lookup local", "rule del pref 0"} {
		if err := command("ip", strings.Fields(args)...); err != nil {
			return err
		}
	}
	return os.WriteFile("/proc/sys/net/ipv4/conf/void/route_localnet", []byte("1"), 0)
}

// cutOff loses a node's packets for a while, in one direction or both, and either
// silently or with an error for the sender. Clients still reach it, at another address.
func (v *victim) cutOff(ctx context.Context) (err error) {
	args := v.net.Nodes[v.index].Command
	address := strings.Split(args[slices.Index(args, "--listen")+1], "/")[2]
	directions := pick(v.rng, []string{"to", "from"}, []string{"to", "from"}, []string{"to"}, []string{"from"})
	fate := pick(v.rng, "lookup 7", "lookup 7", "unreachable")
	change := func(verb string) {
		for _, direction := range directions {
			err = errors.Join(err, command("ip", strings.Fields("rule "+verb+" pref 10 "+direction+" "+address+" "+fate)...))
		}
	}
	change("add")
	from := now()
	sleep(ctx, pick(v.rng, between(v.rng, 0.1, 3), between(v.rng, 3, 20), between(v.rng, 20, 45)))
	v.life.Cuts = append(v.life.Cuts, outage{span{from, now()}, directions[0] == "to"})
	change("del")
	return err
}

// isolation checks that a node which has been live, and hears nothing, answers again,
// unless it may have a certificate that it cannot link to its head.
func (c *checker) isolation(l *life, v, lastLive *view) {
	for _, each := range l.Cuts {
		if each.Deaf && each.From+lapseMs < v.Sent && v.Got < each.To && lastLive != nil {
			unlinked := c.mayBeRuledOut(v.head, each.From) || c.mayBeFinal(v.head.Height+4, each.From) ||
				(strings.HasPrefix(v.Reason, "linking the head") && c.mayBeFinal(v.head.Height+1, each.From))
			c.hold("cut-off", v.live() || l.rebuilding(v) || unlinked, "%s after %d ms without data: %s", v.State, v.Sent-each.From, v.Reason)
			c.hold("outages", v.head.Time <= each.From, "the cut let %v through", v.Head)
		}
	}
}
