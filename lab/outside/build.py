#!/usr/bin/env python3
"""Builds the programs that the jobs run, from this checkout into one folder."""
import argparse, concurrent.futures, json, os, subprocess

CHECKOUT = os.path.join(os.path.dirname(os.path.abspath(__file__)), "../..")

# A program's module, and the arguments of `go build`.
PROGRAMS = {
    "tessel": (".", "./cmd/tessel"),
    "tessel-clock": (".", "-overlay={folder}/overlay.json", "./cmd/tessel"),
    "user": (".", "./lab/outside/user"),
    "user-race": (".", "-race", "./lab/outside/user"),
    "member": (".", "./lab/outside/member"),
    "sequencer": (".", "./examples/sequencer"),
    "embed": (".", "./examples/embed"),
    "mirror": ("examples/mirror", "."),
}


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


def build(folder, name):
    module, *words = PROGRAMS[name]
    if name == "tessel-clock":
        write_clock_overlay(folder)
    subprocess.run(["go", "build", "-o", f"{folder}/{name}", *[w.format(folder=folder) for w in words]], cwd=f"{CHECKOUT}/{module}", check=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=os.path.abspath)
    parser.add_argument("programs", nargs="*", metavar="program", help="by default all: " + ", ".join(PROGRAMS))
    args = parser.parse_args()
    if unknown := set(args.programs) - set(PROGRAMS):
        parser.error("no such program: " + ", ".join(unknown))
    os.makedirs(args.folder, exist_ok=True)
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda name: build(args.folder, name), args.programs or PROGRAMS))
