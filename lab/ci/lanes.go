//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/tessel-network/tessel/internal/util/testmark"
)

var (
	// simulated matches the packages whose tests keep their own time, so that a busy machine cannot
	// fail them. Any other package is taken to run on the real clock, which is the safe mistake.
	simulated = regexp.MustCompile(`^(internal/(core|peers|relay|stages|storage|sync)|lab/(adversary|check|sim|simnet|steady|swarm|worlds)|chain|proof|wire)(/|$)`)
	// interleaved matches those of their tests in which goroutines really race, and so should have several cores.
	interleaved = regexp.MustCompile(`/internal/storage/`)
	// manyProcesses matches the packages whose tests start whole networks.
	manyProcesses = regexp.MustCompile(`^(e2e|lab/local|examples/mirror)(/|$)`)
	// measuresNode matches the tests that bound a node's memory or CPU. The race detector multiplies
	// both, so under it they still start nodes that were built without.
	measuresNode = regexp.MustCompile(`/e2e/TestANodeAmongHostilePeers$`)
	// buildsForARM matches the tests that build that release.
	buildsForARM = regexp.MustCompile(`/e2e/TestTheARMRelease`)
	// longHistory matches the tests that catch up on ten times their default number of blocks.
	longHistory = regexp.MustCompile(`^full/e2e/(TestADevnet|\w*Killed)`)
)

// buildReleases builds, under the folder $0, the programs that e2e/releases runs beside today's.
const buildReleases = `for commit in d759740e 28fb20fa 695a081f; do e2e/releases/build.sh $commit "$0/$commit"; done`

// python is the distribution's. It is built with optimizations, and takes a third less CPU than pyenv's.
const python = "/usr/bin/python3"

// lanes collects the jobs that check something. Builds are reached only through their needs.
type lanes struct {
	jobs       []*job
	packages   []*goPackage
	bin        string // the folder that builds write to
	test2json  string
	install    *job
	released   *job
	operations *job
	outside    *job // builds the programs of that check
	full       *variant
}

func allLanes(bin string) (*lanes, error) {
	modules, errModules := findModules()
	test2json, errTool := output("go", "tool", "-n", "test2json")
	if err := errors.Join(errModules, errTool); err != nil {
		return nil, err
	}
	l := &lanes{bin: bin, test2json: test2json}
	l.install = build("install", nil, ".ci/install")
	l.released = build("released", nil, "sh", "-ec", buildReleases, bin+"/released")
	full, race := l.newVariant("full", "1", "tools"), l.newVariant("race", testmark.OnlySlow, "race", "-race")
	l.full = full
	// It runs between the builds for amd64 and ARM, so that Go's cache holds each platform once.
	l.operations = &job{name: "script/operations", needs: []*job{l.install, l.released}, command: []string{".ci/operations"}, uses: []string{".ci/operations", "deploy", "cmd"}}
	staticcheck := bin + "/staticcheck"
	linter := build("staticcheck", nil, "go", "build", "-o", staticcheck, "honnef.co/go/tools/cmd/staticcheck")

	err := errors.Join(l.addTests(race, "."), l.addOutside(full.program, race.program))
	l.add(&job{name: "lint/gofmt", command: []string{".ci/formatted"}, uses: []string{"."}})
	l.add(&job{name: "lint/python", command: []string{".ci/python"}, needs: []*job{l.install}, uses: []string{"."}})
	for _, module := range modules {
		err = errors.Join(err, l.addTests(full, module))
		compiled := []*job{full.compile(module)}
		l.add(&job{name: path.Join("lint/vet", module), dir: module, uses: []string{module}, needs: compiled, target: "./...", command: []string{"go", "vet", "-tags", full.tags, "./..."}})
		l.add(&job{name: path.Join("lint/staticcheck", module), dir: module, uses: []string{module}, needs: append(compiled, linter), target: "./...", command: []string{staticcheck, "-tags", full.tags, "./..."}})
	}
	l.add(&job{name: "plain/go-test", realClock: true, cores: 4, uses: []string{"."}, needs: []*job{full.compile(".")}, target: "./...", command: []string{"go", "test", "-count=1", "-vet=off", "./..."}})
	l.addSwarms(full.program)
	l.addScripts(full.program)
	l.addEVM()
	return l, err
}

func (l *lanes) add(j *job) { l.jobs = append(l.jobs, j) }

func build(name string, needs []*job, command ...string) *job {
	return &job{name: path.Join("build", name), needs: needs, command: command}
}

// A variant is one way to build and run the tests.
type variant struct {
	lane     string
	marked   string // the value of testmark.Variable
	tags     string
	flags    []string
	program  *job            // builds tessel
	compiled map[string]*job // by module
}

func (l *lanes) newVariant(lane, marked, tags string, flags ...string) *variant {
	v := &variant{lane: lane, marked: marked, tags: tags, flags: append(flags, "-tags="+tags), compiled: map[string]*job{}}
	v.program = build(path.Join(lane, "tessel"), nil, v.goCommand(".", "build", "-o", path.Join(l.bin, lane, "tessel"), "-ldflags=-w", "./cmd/tessel")...)
	return v
}

func (v *variant) goCommand(module, verb string, args ...string) []string {
	return slices.Concat([]string{"go", verb, "-C", module}, v.flags, args)
}

// compile fills Go's cache, or else each of the builds that follow would compile what they share.
// They name its packages, in withBuilds. It leaves errors to them, so that a broken package stops no others.
func (v *variant) compile(module string) *job {
	if v.compiled[module] == nil {
		v.compiled[module] = build(path.Join(v.lane, "compile", module), nil, v.goCommand(module, "list", "-e", "-export", "-test", "-f={{/**/}}")...)
		v.compiled[module].after = v.program // for which the jobs on the real clock wait, and they take longest
	}
	return v.compiled[module]
}

// link leaves out the debugger's tables, as `go test` does.
func (v *variant) link(name, module, target, verb string, args ...string) *job {
	j := build(path.Join(v.lane, name), []*job{v.compile(module)}, v.goCommand(module, verb, append(args, "-ldflags=-w", target)...)...)
	j.target = target
	return j
}

// addTests gives each test a process of its own.
func (l *lanes) addTests(v *variant, module string) error {
	packages, err := findPackages(module, v.tags)
	if v == l.full {
		l.packages = append(l.packages, packages...)
	}
	for _, p := range packages {
		dir := p.dir
		binary := path.Join(l.bin, v.lane, "tests", dir, path.Base(dir)+".test")
		needs := []*job{v.link(path.Join("tests", dir), module, p.ImportPath, "test", "-c", "-vet=off", "-o", binary)}
		env := []string{testmark.Variable + "=" + v.marked}
		var uses []string
		if manyProcesses.MatchString(dir) {
			uses = []string{"cmd/tessel"}
			needs = append(needs, l.install, v.program)
			env = append(env, l.programOf(v))
		}
		if dir == "lab/steady" {
			env = append(env, "GOGC=400") // its simulations spend a seventh of their time collecting
		}
		if dir == "e2e/releases" {
			needs = append(needs, l.released)
			env = append(env, "TESSEL_RELEASED="+l.bin+"/released")
		}
		for _, test := range p.tests {
			j := &job{name: path.Join(v.lane, dir, test.name), test: test.name, file: test.file, dir: dir, env: env, needs: needs, uses: uses}
			j.realClock, j.network = test.timed || !simulated.MatchString(dir), manyProcesses.MatchString(dir)
			j.command = []string{l.test2json, binary, "-test.v=test2json", "-test.paniconexit0", "-test.timeout=" + timeout.String(), "-test.run=^" + test.name + "$"}
			if v.lane == "race" && !j.realClock && !interleaved.MatchString(j.name) && !p.concurrent && !test.concurrent {
				// Only its imports can race, and they have tests of their own. The quick tests remain as a sample of how it calls them.
				j.env = append(slices.Clip(env), testmark.Variable+"=")
			}
			if measuresNode.MatchString(j.name) {
				j.needs, j.env = append(slices.Clip(needs), l.full.program), append(slices.Clip(env), l.programOf(l.full))
			}
			if buildsForARM.MatchString(j.name) {
				j.needs = append(slices.Clip(needs), l.operations)
			}
			if longHistory.MatchString(j.name) {
				j.command = append(j.command, "-history=3000")
			}
			l.add(j)
		}
	}
	return err
}

// programOf is the variable that tells tests which tessel to start.
func (l *lanes) programOf(v *variant) string {
	return "TESSEL_PROGRAM=" + path.Join(l.bin, v.lane, "tessel")
}

func (l *lanes) addSwarms(compiled *job) {
	const seedsPerJob = 20
	program := l.bin + "/tessel-lab"
	needs := []*job{build("tessel-lab", []*job{compiled}, "go", "build", "-o", program, "./cmd/tessel-lab")}
	add := func(kind string, seeds int, flags ...string) {
		for first := 1; first <= seeds; first += seedsPerJob {
			command := append([]string{program, "swarm", "--seed", fmt.Sprint(first), "--seeds", fmt.Sprint(seedsPerJob)}, flags...)
			l.add(&job{name: fmt.Sprintf("swarm/%s/%d-%d", kind, first, first+seedsPerJob-1), needs: needs, command: command, uses: []string{"cmd/tessel-lab"}})
		}
	}
	add("whole", 300)
	add("stream", 60, "--stream")
}

// outsideUses has the check itself, the files that it deploys, and the programs of its build.py.
var outsideUses = []string{"lab/outside", "deploy", "cmd/tessel", "examples/sequencer", "examples/embed", "examples/mirror"}

// addOutside builds after the given jobs, which compile most of what it needs.
func (l *lanes) addOutside(compiled ...*job) error {
	const file = "lab/outside/jobs.txt"
	programs := l.bin + "/outside"
	l.outside = build("outside", append(compiled, l.install), "lab/outside/build.py", programs)
	needs := []*job{l.outside}
	text, err := os.ReadFile(file)
	for line := range strings.Lines(string(text)) {
		if line[0] < 'a' || line[0] > 'z' {
			continue
		}
		var name, seed, script string
		j := &job{realClock: true, needs: needs, uses: outsideUses}
		if _, err := fmt.Sscan(line, &name, &j.cores, &j.seconds, &seed, &script); err != nil {
			return fmt.Errorf("%s: %q does not begin with a name, cores, seconds, a seed and a program: %w", file, line, err)
		}
		j.file = "lab/outside/" + script
		j.name, j.command = "outside/"+name, []string{python, "lab/outside/job.py", programs, name}
		l.add(j)
	}
	return err
}

func (l *lanes) addScripts(compiled *job) {
	l.add(l.operations)
	l.add(&job{name: "script/clocks", realClock: true, network: true, needs: []*job{l.outside}, uses: []string{"e2e/wrong_clock_bug.sh", "lab/outside/build.py", "cmd/tessel"}, command: []string{"e2e/wrong_clock_bug.sh", l.bin + "/outside/tessel-clock"}})
	for _, name := range []string{"browser", "nat", "second-client"} {
		uses := []string{".ci/" + name, "cmd/tessel"}
		if name != "nat" {
			uses = append(uses, "clients", "docs/protocol", "docs/openrpc.json")
		}
		l.add(&job{name: "script/" + name, realClock: true, network: true, needs: []*job{l.install, compiled}, uses: uses, command: []string{".ci/" + name}})
	}
}

func (l *lanes) addEVM() {
	programs := build("evm", []*job{l.install, l.full.program}, ".ci/evm", l.bin+"/evm")
	for _, name := range []string{"guide", "signer", "wallets"} {
		uses := []string{".ci/evm", "e2e/evm", "docs/ethereum-chain.md", "cmd/tessel-signer", "cmd/tessel-engine"}
		l.add(&job{name: "script/evm-" + name, realClock: true, network: true, needs: []*job{programs}, uses: uses, command: append(slices.Clip(programs.command), name)})
	}
	l.full.compile("examples/ethereum").needs = []*job{l.full.compile(".")} // or both would compile go-ethereum
}
