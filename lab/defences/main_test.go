package main

import "testing"

// The whole check takes too long for every change, and an edit to a defence
// would otherwise leave its entry behind unnoticed.
func TestEveryListedDefenceIsStillInItsFile(t *testing.T) {
	t.Chdir("../..")
	all, err := load()
	if err != nil || len(all) == 0 {
		t.Fatalf("%d defences: %v", len(all), err)
	}
	for _, d := range all {
		if _, err := d.without(); err != nil {
			t.Errorf("%s: %v; bring its entry in %s up to date", d.Name, err, list)
		}
	}
}
