#!/usr/bin/env python3
"""Builds the programs that the jobs run, from this checkout into one folder."""
import argparse, concurrent.futures, json, os, subprocess

CHECKOUT = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../..")

RELEASE = "d759740e"
GROUP_RELEASES = "3a3940b7", "28fb20fa"

# A program's module, and the arguments of `go build`. The old ones are RELEASE's.
PROGRAMS = {
    "tessel": (".", "./cmd/tessel"),
    "tessel-clock": (".", "-overlay={folder}/overlay.json", "./cmd/tessel"),
    "user": (".", "./lab/outside/user"),
    "user-race": (".", "-race", "./lab/outside/user"),
    "member": (".", "./lab/outside/member"),
    **{"member-" + commit: ("{folder}/" + commit, "-buildvcs=false", "./lab/outside/member") for commit in GROUP_RELEASES},
    "watcher": (".", "./lab/outside/watcher"),
    "sequencer": (".", "./examples/sequencer"),
    "embed": (".", "./examples/embed"),
    "mirror": ("examples/mirror", "."),
    "tessel-old": ("{folder}/release", "-buildvcs=false", "./cmd/tessel"),
    "tessel-rule": (".", "-overlay={folder}/tessel-rule.json", "./cmd/tessel"),
    "tessel-rule-old": ("{folder}/release", "-buildvcs=false", "-overlay={folder}/tessel-rule-old.json", "./cmd/tessel"),
    "sequencer-old": ("{folder}/release", "-buildvcs=false", "./examples/sequencer"),
}

# No job needs this, so it is built only by name.
OTHERS = {"member-clock": (".", "-overlay={folder}/overlay.json", "./lab/outside/member")}


def write_clock_overlay(folder):
    """A process cannot have a wall clock of its own. So time.Now adds WRONG_BY seconds, from the Unix time WRONG_FROM until WRONG_UNTIL."""
    original = subprocess.check_output(["go", "env", "GOROOT"], text=True, cwd=CHECKOUT).strip() + "/src/time/time.go"
    with open(original) as f:
        text = f.read().replace("import (\n", 'import (\n\t"syscall"\n', 1)
    reading = "\tsec, nsec, mono := runtimeNow()\n"
    assert reading in text, "time.Now has changed in this version of Go"
    with open(folder + "/time.go.txt", "w") as f, open(folder + "/overlay.json", "w") as overlay:
        f.write(text.replace(reading, reading + "\tif sec >= wrongFrom && sec < wrongUntil {\n\t\tsec += wrongBy\n\t}\n"))
        f.write('func setting(name string) int64 { s, _ := syscall.Getenv(name); n, _ := atoi(s); return int64(n) }\n'
                'var wrongFrom, wrongUntil, wrongBy = setting("WRONG_FROM"), setting("WRONG_UNTIL"), setting("WRONG_BY")\n')
        json.dump({"Replace": {original: f.name}}, overlay)


RULE = """
type forbidden string

func (key forbidden) Check(b *blocks.Block) error {
	for w := range b.Diff.Writes() {
		if string(w.Key) == string(key) {
			return system.ErrInvalid
		}
	}
	return nil
}

func startWithRule(cfg node.Config) (*node.Node, error) {
	if key := system.Getenv("FORBIDDEN"); key != "" {
		cfg.Rule, cfg.RuleName = forbidden(key), key
	}
	return node.Start(cfg)
}
"""


def write_rule_overlay(module, program):
    """The command has no flag for an embedder's rule. This one refuses any block that writes the key in FORBIDDEN."""
    with open(original := os.path.realpath(module + "/cmd/tessel/node.go")) as f:
        text = f.read().replace("import (\n", 'import (\n\tsystem "os"\n\tblocks "github.com/tessel-network/tessel/chain"\n', 1)
    with open(program + ".go.txt", "w") as f, open(program + ".json", "w") as overlay:
        f.write(text.replace("node.Start", "startWithRule") + RULE)
        json.dump({"Replace": {original: f.name}}, overlay)


def unpack(commit, folder, name):
    subprocess.run(["tar", "-x"], input=subprocess.check_output(["git", "archive", f"--prefix={name}/", commit], cwd=CHECKOUT), cwd=folder, check=True)


def build(folder, name):
    module, *words = [word.format(folder=folder) for word in (PROGRAMS | OTHERS)[name]]
    if name.startswith("tessel-rule"):
        write_rule_overlay(os.path.join(CHECKOUT, module), f"{folder}/{name}")
    subprocess.run(["go", "build", "-trimpath", "-ldflags=-w", "-o", f"{folder}/{name}", *words], cwd=os.path.join(CHECKOUT, module), check=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=os.path.abspath)
    parser.add_argument("programs", nargs="*", metavar="program", help=f"by default {', '.join(PROGRAMS)}; there are also {', '.join(OTHERS)}")
    args = parser.parse_args()
    if unknown := set(args.programs) - set(PROGRAMS | OTHERS):
        parser.error("no such program: " + ", ".join(unknown))
    os.makedirs(args.folder, exist_ok=True)
    write_clock_overlay(args.folder)
    if any(name.endswith("-old") for name in args.programs or PROGRAMS):
        unpack(RELEASE, args.folder, "release")
    for commit in GROUP_RELEASES:
        if "member-" + commit in (args.programs or PROGRAMS):
            unpack(commit, args.folder, commit)
    with concurrent.futures.ThreadPoolExecutor(max(3, len(os.sched_getaffinity(0)) // 4)) as pool:
        list(pool.map(lambda name: build(args.folder, name), args.programs or PROGRAMS))
