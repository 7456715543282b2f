package main

import (
	"encoding/json"
	"slices"
	"testing"
)

// honestFeed applies the sample's last three blocks, and undoes the last.
func honestFeed(r *record) (*feed, []event) {
	tip := check(r).tip
	var events []event
	for height := tip.Height - 2; height <= tip.Height; height++ {
		l := tip.at(height)
		events = append(events, event{l.ref, "apply", l.Parent, tip.at(0).ref, slices.Clone(l.diff)})
	}
	undo := event{tip.ref, "undo", tip.Parent, tip.at(0).ref, []write{}}
	for _, w := range tip.diff {
		restored := write{Key: w.Key}
		if value := tip.parent.state.get(w.Key); value != "" {
			restored.Value = &value
		}
		undo.Changes = append(undo.Changes, restored)
	}
	return &feed{After: []blob{events[0].Parent}}, append(events, undo)
}

func TestDoctoredChangesAreCaught(t *testing.T) {
	for lie, doctor := range map[string]func(*feed, []event) []event{
		"":                             func(_ *feed, e []event) []event { return e },
		"a block left out":             func(_ *feed, e []event) []event { return slices.Delete(e, 1, 2) },
		"a write left out":             func(_ *feed, e []event) []event { e[0].Changes = e[0].Changes[1:]; return e },
		"a wrong value":                func(_ *feed, e []event) []event { e[0].Changes[0].Value = &zero; return e },
		"an undo with the new values":  func(_ *feed, e []event) []event { e[3].Changes = e[2].Changes; return e },
		"finality ahead of the events": func(_ *feed, e []event) []event { e[0].Finalized = e[1].ref; return e },
		"a key outside the filter":     func(f *feed, e []event) []event { f.Keys = []blob{"unwritten"}; return e },
		"a start after another block":  func(f *feed, e []event) []event { f.After[0] = e[1].Hash; return e },
	} {
		r := sample(t)
		f, events := honestFeed(r)
		for _, e := range doctor(f, events) {
			f.Events = append(f.Events, json.RawMessage(encode(e)))
		}
		r.Feeds = []*feed{f}
		if broken := check(r).broken; (len(broken["changes"]) > 0) != (lie != "") {
			t.Errorf("with %q, what is broken is %v", lie, broken)
		}
	}
}
