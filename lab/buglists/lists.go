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

// knownIssues names each bug of the worst kind, and counts them all.
func knownIssues(pages []page) string {
	text := "\n| [Open bugs](../open.md#open-bugs) that | |\n|---|--:|\n"
	for _, k := range kinds {
		text += fmt.Sprintf("| %s | %d |\n", k.heading, len(ofKind(pages, k)))
	}
	worst := ofKind(pages, kinds[0])
	if len(worst) > 0 {
		text += fmt.Sprintf("\nThese %s:\n\n", kinds[0].heading)
	}
	for _, p := range worst {
		text += fmt.Sprintf("- [%s](%s) %s\n", p.name, p.file, p.summary)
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
