//go:build linux

package main

import (
	"regexp"
	"slices"
)

func matching(all []*job, only, except *regexp.Regexp) []*job {
	return slices.DeleteFunc(slices.Clone(all), func(j *job) bool { return !only.MatchString(j.name) || except.MatchString(j.name) })
}

// repeated returns each job so many times. A script's runs follow each other, since they write to the same files of the checkout.
func repeated(jobs []*job, times int) (runs []*job) {
	for _, j := range jobs {
		runs = append(runs, j)
		for range times - 1 {
			again := *j
			if j.lane() == "script" {
				again.after = runs[len(runs)-1]
			}
			again.needs = slices.Clone(j.needs)
			runs = append(runs, &again)
		}
	}
	return runs
}

// withBuilds returns the jobs with all that they need.
func withBuilds(jobs []*job) (chosen []*job) {
	seen := map[*job]bool{}
	var add func(*job)
	add = func(j *job) {
		if seen[j] {
			return
		}
		seen[j] = true
		for _, need := range j.needs {
			add(need)
		}
		if j.target != "" {
			j.needs[0].command = append(j.needs[0].command, j.target)
		}
		chosen = append(chosen, j)
	}
	for _, j := range jobs {
		add(j)
	}
	for _, j := range chosen {
		if seen[j.after] {
			j.needs = append(j.needs, j.after)
		}
	}
	return chosen
}
