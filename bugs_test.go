package tessel_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	knownIssue = regexp.MustCompile(`(?m)^- \[(B\d+)\]\(journal/`)
	openBug    = regexp.MustCompile(`(?m)\A# (B\d+)\..*\n+\*\*(?:Partly o|O)pen\.\*\*`)
	openLink   = regexp.MustCompile(`(?m)^\| \[(B\d+)\]`)
	bugName    = regexp.MustCompile(`"(B\d+)"`)
)

// markedBugs lists the bugs that the files with an expected failure name.
func markedBugs(t *testing.T) (bugs []string) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := os.ReadFile(name)
		if strings.Contains(string(text), "\ttestmark.Known") || strings.Contains(string(text), "{bug: \"") { // lab/steady marks its cases from tables
			bugs = append(bugs, matches(t, name, bugName)...)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return bugs
}

func set(bugs []string) []string { return slices.Compact(slices.Sorted(slices.Values(bugs))) }

func TestTheReadmeTheJournalAndTheExpectedFailuresNameTheSameOpenBugs(t *testing.T) {
	pages, _ := filepath.Glob("journal/bugs/B*.md") // a valid pattern
	var open []string
	for _, page := range pages {
		open = append(open, matches(t, page, openBug)...)
	}
	for where, named := range map[string][]string{
		"the README's known issues": matches(t, "README.md", knownIssue),
		"journal/open.md":           matches(t, "journal/open.md", openLink),
		"the expected failures":     markedBugs(t),
	} {
		if !slices.Equal(set(named), set(open)) {
			t.Errorf("%s name %v, but the journal's pages have %v as open", where, set(named), set(open))
		}
	}
}
