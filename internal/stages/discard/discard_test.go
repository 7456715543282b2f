package discard_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoOtherStageEmptiesAState(t *testing.T) {
	joining, _ := filepath.Glob("../*.go")
	stages, _ := filepath.Glob("../*/*.go")
	var callers []string
	for _, path := range append(joining, stages...) {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if !strings.HasSuffix(path, "_test.go") && strings.Contains(string(text), ".Reset()") {
			callers = append(callers, path)
		}
	}
	if len(callers) != 1 || filepath.Base(callers[0]) != "discard.go" {
		t.Errorf("Reset is called in %v", callers)
	}
}
