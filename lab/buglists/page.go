package main

import (
	"cmp"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const pagesDir = "journal/bugs"

// page is what the lists need of a bug's page. That of an open bug begins like this:
//
//	# B12. The title
//
//	**Open.** What is left, and how to avoid it. This paragraph is the bug's line in the lists.
//
//	Kind: data. Promise: 2: P13.
//
// The status may also be "Partly open", "A limit" or "Fixed", and a page with none is of a fixed bug.
// Only an open or partly open bug has a kind, which is one of kinds.
type page struct {
	file, name, title string
	number            int
	status            string // in lower case
	summary           string
	kind, promise     string
}

func (p page) isOpen() bool { return p.status == "open" || p.status == "partly open" }

type kind struct{ name, heading string }

// kinds are the sorts of open bug, worst first.
var kinds = []kind{
	{"data", "lose data, or give a wrong answer"},
	{"stop", "stop the chain or finality"},
	{"behind", "leave a node behind"},
	{"lesser", "pass a bound, refuse without need, or break a lesser promise"},
}

var (
	titleLine  = regexp.MustCompile(`^# (B(\d+))\. (.+)$`)
	statusMark = regexp.MustCompile(`(?s)^\*\*([^*]+?)[.,]?\*\*\s*(.*)`)
	kindLine   = regexp.MustCompile(`^Kind: (\w+)\. Promise: (.+)\.$`)
)

func parsePage(file, text string) (page, error) {
	paragraphs := append(strings.SplitN(strings.ReplaceAll(text, "\r\n", "\n"), "\n\n", 4), "", "")
	title := titleLine.FindStringSubmatch(paragraphs[0])
	if title == nil || !strings.HasPrefix(file, title[1]+"-") {
		return page{}, fmt.Errorf(`its first line must be like "# B12. The title", with the number in the file's name`)
	}
	p := page{file: file, name: title[1], title: title[3], status: "fixed"}
	p.number, _ = strconv.Atoi(title[2]) // digits
	if mark := statusMark.FindStringSubmatch(paragraphs[1]); mark != nil {
		p.status, p.summary = strings.ToLower(mark[1]), strings.Join(strings.Fields(mark[2]), " ")
	}
	if p.status == "fixed" || p.status == "a limit" {
		return p, nil
	}
	if !p.isOpen() {
		return page{}, fmt.Errorf("its status is %q, and must be Fixed, Open, Partly open or A limit", p.status)
	}
	line := kindLine.FindStringSubmatch(strings.TrimSpace(paragraphs[2]))
	if line == nil || !slices.ContainsFunc(kinds, func(k kind) bool { return k.name == line[1] }) {
		return page{}, fmt.Errorf(`the paragraph after its status must be like "Kind: data. Promise: 2: P13.", with data, stop, behind or lesser`)
	}
	p.kind, p.promise = line[1], line[2]
	return p, nil
}

// readPages returns every bug's page in a checkout, by number.
func readPages(root fs.FS) ([]page, error) {
	names, _ := fs.Glob(root, pagesDir+"/B*.md") // a valid pattern
	var pages []page
	for _, name := range names {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return nil, err
		}
		p, err := parsePage(path.Base(name), string(text))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		pages = append(pages, p)
	}
	slices.SortStableFunc(pages, func(a, b page) int { return cmp.Compare(a.number, b.number) })
	return pages, nil
}
