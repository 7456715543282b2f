package core

import (
	"fmt"
	"github.com/tessel-network/tessel/internal/machine"
	"github.com/tessel-network/tessel/wire"
	"os"
	"time"
)

type dbgEnv struct {
	machine.Env
	c *Core
	n map[string][2]int
}

func (d dbgEnv) add(m wire.Message) {
	k := m.Kind().Spec().Name
	if r, ok := m.(*wire.Refusal); ok {
		k += fmt.Sprint(r.Why)
	}
	v := d.n[k]
	d.n[k] = [2]int{v[0] + 1, v[1] + wire.Size(m)}
}
func (d dbgEnv) Send(p *machine.Peer, m wire.Message)           { d.add(m); d.Env.Send(p, m) }
func (d dbgEnv) Push(p *machine.Peer, m wire.Message, x uint64) { d.add(m); d.Env.Push(p, m, x) }
func wrap(env machine.Env, c **Core) machine.Env {
	if os.Getenv("DBG") == "" {
		return env
	}
	d := dbgEnv{Env: env, n: map[string][2]int{}}
	var f func()
	f = func() {
		if (*c).publishing() {
			fmt.Println("K", d.n)
		} else if os.Getenv("DBG") == "2" {
			st := (*c).Stages.Status()
			_, bl := (*c).Stages.Held()
			fmt.Println("N", env.Now().Unix()%1000, st.Head.Height, st.Target.Height, bl, "down", int(env.Link().Down*8/1e6), "up", int(env.Link().Up*8/1e6), "idle", (*c).relayIsIdle(), "get", d.n["get-payloads"][0], "sent", d.n["payloads"][0], "busy", d.n["refusal1"][0], "cancel", d.n["cancel"][0], "to", (*c).Fetcher.Status().Counters.Timeouts, "kept", (*c).Fetcher.Status().Counters.BytesKept>>20, (*c).Fetcher.Status().Counters.BytesReceived>>20)
		}
		clear(d.n)
		env.After(20*time.Second, f)
	}
	env.After(20*time.Second, f)
	return d
}
