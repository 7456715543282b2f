// Command marked runs the tests that package testmark keeps out of a plain `go test`, each in a process
// of its own. It fails unless every long test passes and every test of an open bug is seen to fail.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

// coresPerTest leaves room for the tests that start many nodes, whose timing a busy machine would change.
const coresPerTest = 6

func main() {
	only := flag.String("run", "", "run only the tests whose folder or name matches this regular expression")
	jobs := flag.Int("jobs", max(1, runtime.NumCPU()/coresPerTest), "how many tests run at once")
	// Off because expected failures are long. Turn it on to see how one fails. No gain was
	// measured, and it has no journal entry.
	verbose := flag.Bool("v", false, "also print the output of the tests that ended as expected")
	flag.Parse()
	log.SetFlags(0)
	pattern, err := regexp.Compile(*only)
	if err != nil {
		log.Fatal(err)
	}
	tests, err := find()
	if err != nil {
		log.Fatal(err)
	}

	var (
		running      sync.WaitGroup
		printing     sync.Mutex
		right, wrong int
		places       = make(chan struct{}, *jobs)
	)
	for _, t := range tests {
		if !pattern.MatchString(t.dir + "/" + t.name) {
			continue
		}
		places <- struct{}{}
		running.Go(func() {
			report, ok := t.run(*verbose)
			<-places
			printing.Lock()
			defer printing.Unlock()
			fmt.Print(report)
			if ok {
				right++
			} else {
				wrong++
			}
		})
	}
	running.Wait()
	fmt.Printf("%d marked tests ended as expected, and %d did not\n", right, wrong)
	if wrong > 0 {
		os.Exit(1)
	}
}

func (t test) run(verbose bool) (report string, ok bool) {
	start := time.Now()
	command := exec.Command("go", "test", "-json", "-count", "1", "-timeout", "30m", "-run", "^"+t.name+"$", "./"+t.dir)
	command.Env = append(os.Environ(), testmark.Variable+"=1")
	events, _ := command.CombinedOutput() // the events say more than the exit code does
	outcomes, output := parse(events)
	lines, ok := judge(outcomes)
	report = fmt.Sprintf("%s, %.0f s\n  %s\n", t.dir, time.Since(start).Seconds(), strings.Join(lines, "\n  "))
	if verbose || !ok {
		report += output
	}
	return report, ok
}
