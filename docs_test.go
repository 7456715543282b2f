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
	codeBlock = regexp.MustCompile("(?ms)^```.*?^```")
	link      = regexp.MustCompile(`\]\(([^):\s]+)\)`) // without a scheme
	heading   = regexp.MustCompile(`(?m)^#+ (.*)`)
	unlinked  = regexp.MustCompile(`[^\pL\pN _-]`) // what a heading's anchor leaves out
)

// matches lists what a pattern captures in a Markdown file, outside code blocks.
func matches(t *testing.T, name string, pattern *regexp.Regexp) (found []string) {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range pattern.FindAllSubmatch(codeBlock.ReplaceAll(text, nil), -1) {
		found = append(found, string(match[1]))
	}
	return found
}

func anchorOf(heading string) string {
	return strings.ReplaceAll(unlinked.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
}

func checkLink(t *testing.T, page, link string) {
	path, anchor, _ := strings.Cut(link, "#")
	target := page
	if path != "" {
		target = filepath.Join(filepath.Dir(page), path)
	}
	if _, err := os.Stat(target); err != nil {
		t.Errorf("%s links to %s, which does not exist", page, link)
	} else if anchor != "" && !slices.ContainsFunc(matches(t, target, heading), func(h string) bool { return anchorOf(h) == anchor }) {
		t.Errorf("%s links to %s, which is not a heading", page, link)
	}
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	err := filepath.WalkDir(".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains([]string{".git", "node_modules", "dist"}, entry.Name()) {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(name, ".md") {
			for _, l := range matches(t, name, link) {
				checkLink(t, name, l)
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
