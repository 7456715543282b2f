package rulesmodel_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

var (
	plainFile = &file{0, founding}
	rulesFile = &file{'K', founding}

	rotation    = &record{1, 5, "ABB", 0, 'F', 'K'}
	secondTurn  = &record{2, 5, "ABC", 1, 'F', 'K'}
	revocation  = &record{1, 5, "BBB", 0, 'F', 'K'}
	newFinality = &record{1, 5, "AAA", 0, 'G', 'K'}
	newColdKeys = &record{2, 5, "BBB", 0, 'F', 'L'}
)

// chainUnder is a record, the true chain as it has it signed, and a certificate for a2.
func chainUnder(r *record) []message {
	return []message{certified(r, a1), header(a1, r.keyAt(1)), header(a2, r.keyAt(2)), header(a3, r.keyAt(3)), certificate(a2, r.finality)}
}

var thief = []message{header(t1, 'A'), proof(t1, 'A'), header(a2, 'A')} // the last is a true header, signed again

var histories = map[string]history{
	"a rotation":                             {truth: chainUnder(rotation), hostile: thief, files: []*file{rulesFile}, withPeer: true},
	"two records, of which one is missed":    {truth: chainUnder(secondTurn), earlier: []message{bare(rotation)}, hostile: append(thief, header(a3, 'B')), files: []*file{rulesFile}},
	"a revocation":                           {truth: chainUnder(revocation), earlier: []message{bare(revocation)}, hostile: thief, files: []*file{rulesFile}, withPeer: true},
	"a certificate for no block":             {truth: chainUnder(newFinality), earlier: []message{certificate(nowhere, 'F'), certificate(a3, 'F')}, files: []*file{rulesFile}, withPeer: true},
	"a retired finality key":                 {truth: chainUnder(newFinality), hostile: []message{header(u1, 'A'), certificate(u1, 'F')}, files: []*file{rulesFile}},
	"a chain that adds rules keys":           {truth: chainUnder(rotation), files: []*file{plainFile, rulesFile}, withPeer: true},
	"a released node at a rotation":          {truth: chainUnder(rotation), files: []*file{plainFile, rulesFile}, released: true, withPeer: true},
	"a released node and a new finality key": {truth: chainUnder(newFinality), files: []*file{plainFile, rulesFile}, released: true, withPeer: true},
	"a record without its certificate": {truth: chainUnder(newFinality), earlier: []message{certificate(a1, 'F')},
		hostile: append(thief, bare(newFinality)), files: []*file{rulesFile}},
	"a start with the first file":   {truth: chainUnder(revocation), earlier: []message{bare(revocation)}, hostile: thief, files: []*file{rulesFile, plainFile}},
	"new rules keys":                {truth: chainUnder(newColdKeys), earlier: []message{bare(revocation)}, hostile: thief, files: []*file{rulesFile, {'L', founding}, {'L', newColdKeys}}},
	"stolen rules keys":             {truth: chainUnder(newColdKeys), hostile: []message{bare(&record{1 << 53, 0, "CCC", 0, 'F', 'K'})}, files: []*file{rulesFile, {'L', newColdKeys}}},
	"a lost record":                 {truth: chainUnder(revocation), earlier: []message{bare(revocation)}, hostile: thief, files: []*file{rulesFile}, damage: true},
	"a record that is signed again": {truth: chainUnder(&record{2, 5, "AAB", 0, 'F', 'K'}), abandoned: &record{2, 1, "ABB", 0, 'F', 'K'}, files: []*file{rulesFile}},
}

var amended = amendments{true, true, true, true, true}

func TestUnderTheAmendedRulesNoOrderOfEventsEndsInAFault(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(histories)) {
		states, trace := histories[name].search(amended)
		if t.Logf("%s: %d states", name, states); trace != nil {
			t.Errorf("%s: %s", name, strings.Join(trace, "; "))
		}
	}
}

func TestEachAmendmentClosesAHole(t *testing.T) {
	for _, c := range []struct {
		history, fault string
		without        func(*amendments)
	}{
		{"a chain that adds rules keys", "banned", func(a *amendments) { a.recordsNeverBan = false }},
		{"a released node and a new finality key", "banned", func(a *amendments) { a.helloNamesFinalityKey = false }},
		{"a record without its certificate", "ruled out", func(a *amendments) { a.certificateTravelsWithRecord = false }},
		{"a start with the first file", "revoked", func(a *amendments) { a.numberNeverFalls = false }},
		{"a lost record", "revoked", func(a *amendments) { a.numberNeverFalls = false }},
		{"a record that is signed again", "not enough", func(a *amendments) { a.numbersAreNeverReused = false }},
	} {
		rules := amended
		c.without(&rules)
		_, trace := histories[c.history].search(rules)
		if t.Logf("%s: %s", c.history, strings.Join(trace, "; ")); trace == nil || !strings.Contains(trace[len(trace)-1], c.fault) {
			t.Errorf("%s does not end in a fault that says %q", c.history, c.fault)
		}
	}
}
