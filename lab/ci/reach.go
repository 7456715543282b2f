//go:build linux

package main

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// changedFiles returns the files that differ from the last commit that HEAD shares with base, untracked ones included.
func changedFiles(base string) ([]string, error) {
	tracked, err := output("git", "diff", "-z", "--name-only", "--no-renames", "--merge-base", base, "--")
	if err != nil {
		return nil, fmt.Errorf("-base must name a branch or commit that shares history with HEAD: %w", err)
	}
	untracked, err := output("git", "ls-files", "-z", "--others", "--exclude-standard")
	return strings.FieldsFunc(tracked+untracked, func(r rune) bool { return r == 0 }), err
}

// unaffected is the distance of what a change cannot reach. Any greater distance means the same.
const unaffected = 1000

// A reach is how many steps lie between a change and each package. A step is an import, the use of a program or the reading of a file.
type reach struct {
	files    []string
	packages []*goPackage
	code     map[string]int // by import path
	tests    map[string]int // by folder
}

func reachOf(files []string, packages []*goPackage) *reach {
	r := &reach{files: files, packages: packages, code: map[string]int{}, tests: map[string]int{}}
	for _, p := range packages {
		if slices.ContainsFunc(files, p.isBuiltFrom) {
			r.code[p.ImportPath] = 0
		} else if slices.ContainsFunc(files, p.hasDependenciesIn) {
			r.code[p.ImportPath] = 1
		}
	}
	for nearer := true; nearer; {
		nearer = false
		for _, p := range packages {
			if d := r.toImports(p.Imports...) + 1; d < r.toImports(p.ImportPath) {
				r.code[p.ImportPath], nearer = d, true
			}
		}
	}
	for _, p := range packages {
		// Tests may read all that is under their folder, and so those of the root see every change.
		r.tests[p.dir] = min(r.toImports(p.ImportPath), r.toImports(slices.Concat(p.TestImports, p.XTestImports)...)+1, r.toFolders(p.dir)+1)
		for _, start := range p.paths {
			r.tests[p.dir] = min(r.tests[p.dir], r.to(func(name string) bool { return start == "." || strings.HasPrefix(name, start) })+1)
		}
	}
	return r
}

// isBuiltFrom goes by the folder, so that a deleted file counts too.
func (p *goPackage) isBuiltFrom(file string) bool {
	if path.Dir(file) == p.dir && slices.Contains([]string{".go", ".s"}, path.Ext(file)) {
		return !isTestFile(file)
	}
	return slices.ContainsFunc(p.EmbedFiles, func(name string) bool { return path.Join(p.dir, name) == file })
}

func (p *goPackage) hasDependenciesIn(file string) bool {
	return file == path.Join(p.module, "go.mod") || file == path.Join(p.module, "go.sum")
}

func (r *reach) toImports(paths ...string) int {
	distance := unaffected
	for _, imported := range paths {
		if d, ok := r.code[imported]; ok {
			distance = min(distance, d)
		}
	}
	return distance
}

// to is the distance of the nearest file or package with such a name.
func (r *reach) to(named func(string) bool) int {
	if slices.ContainsFunc(r.files, named) {
		return 0
	}
	distance := unaffected
	for _, p := range r.packages {
		if named(p.dir) {
			distance = min(distance, r.toImports(p.ImportPath))
		}
	}
	return distance
}

func (r *reach) toFolders(folders ...string) int {
	return r.to(func(name string) bool {
		return slices.ContainsFunc(folders, func(folder string) bool { return folder == "." || strings.HasPrefix(name+"/", folder+"/") })
	})
}

func (r *reach) toJob(j *job) int {
	switch {
	case slices.Contains(r.files, j.file):
		return 0
	case j.lane() == "lint":
		return r.toFolders(j.uses...)
	case j.test != "":
		return min(r.tests[j.dir], r.toFolders(j.uses...)+1)
	}
	return r.toFolders(j.uses...) + 1
}
