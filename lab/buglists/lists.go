package main

import (
	"fmt"
	"io/fs"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const (
	begin = "<!-- generated from journal/bugs by go generate -->\n"
	end   = "<!-- end of generated text -->\n"
)

// lists names each file that has a list between begin and end, and what writes that.
// A list's links are relative to pagesDir until relink has moved them.
var lists = map[string]func([]page) string{
	"README.md":             knownIssues,
	"journal/open.md":       openBugs,
	pagesDir + "/README.md": index,
}

func index(pages []page) string {
	text := "\n| | | |\n|---|---|---|\n"
	for _, p := range pages {
		text += fmt.Sprintf("| [%s](%s) | %s | %s |\n", p.name, p.file, p.title, p.status)
	}
	return text
}

func ofKind(pages []page, k kind) []page {
	return slices.DeleteFunc(slices.Clone(pages), func(p page) bool { return p.kind != k.name })
}

func openBugs(pages []page) (text string) {
	for _, k := range kinds {
		open := ofKind(pages, k)
		if len(open) > 0 {
			text += fmt.Sprintf("\n**These %s.**\n\n| | What is left, and how to avoid it | State | Promise |\n|---|---|---|---|\n", k.heading)
		}
		for _, p := range open {
			text += fmt.Sprintf("| [%s](%s) | %s | %s | %s |\n", p.name, p.file, p.summary, p.status, p.promise)
		}
	}
	return text
}

// unfoldedKinds are the worst, whose bugs the README shows with the way to avoid them.
const unfoldedKinds = 2

// knownIssues has a line for each open bug. Those of the lesser kinds are folded, and have only their first sentence.
func knownIssues(pages []page) (text string) {
	for i, k := range kinds {
		open, lines := ofKind(pages, k), ""
		for _, p := range open {
			line := p.summary
			if first, _, more := strings.Cut(line, ". "); more && i >= unfoldedKinds {
				line = first + "."
			}
			lines += fmt.Sprintf("- [%s](%s) %s\n", p.name, p.file, line)
		}
		switch {
		case len(open) == 0:
			text += fmt.Sprintf("\nNo open bug is known to %s.\n", k.heading)
		case i < unfoldedKinds:
			text += fmt.Sprintf("\n[Open bugs](../open.md#open-bugs) that %s:\n\n%s", k.heading, lines)
		default:
			text += fmt.Sprintf("\n<details><summary>Open bugs that %s: %d</summary>\n\n%s\n</details>\n", k.heading, len(open), lines)
		}
	}
	return text
}

var relativeLink = regexp.MustCompile(`\]\([^):#\s]+`)

// relink makes the links of a text from pagesDir right for another directory.
func relink(text, dir string) string {
	return relativeLink.ReplaceAllStringFunc(text, func(link string) string {
		target, _ := filepath.Rel(dir, path.Join(pagesDir, link[2:])) // both are relative to the checkout
		return "](" + filepath.ToSlash(target)
	})
}

// outdated returns the new text of each file in a checkout whose list differs from the pages.
func outdated(root fs.FS) (map[string]string, error) {
	pages, err := readPages(root)
	if err != nil {
		return nil, err
	}
	files := map[string]string{}
	for name, list := range lists {
		old, err := fs.ReadFile(root, name)
		if err != nil {
			return nil, err
		}
		before, rest, _ := strings.Cut(string(old), begin)
		_, after, found := strings.Cut(rest, end)
		if !found {
			return nil, fmt.Errorf("%s must have its list between the lines %q and %q", name, begin, end)
		}
		if text := before + begin + relink(list(pages), path.Dir(name)) + "\n" + end + after; text != string(old) {
			files[name] = text
		}
	}
	return files, nil
}
