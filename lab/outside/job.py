#!/usr/bin/env python3
"""Runs one job of jobs.txt. Exits with 0 if it passed or, if it is marked for an open bug, if it showed that bug and nothing else."""
import argparse, ast, collections, contextlib, os, re, resource, shutil, signal, subprocess, sys, tempfile, time

HERE = os.path.dirname(os.path.abspath(__file__))
LIMIT, GRACE = 900, 20  # seconds to run, and then to clean up

Job = collections.namedtuple("Job", "seed program words bug symptom")


def read_jobs():
    jobs = {}
    with open(HERE + "/jobs.txt") as f:
        for line in filter(lambda line: line[0].islower(), f):
            command, _, mark = line.strip().partition(" | ")
            name, _, _, seed, program, *words = command.split()
            bug, _, symptom = mark.partition(": ")
            jobs[name] = Job(int(seed), program, words, bug, symptom)
    return jobs


def run(command, output):
    """The exit code, or None if it ran out of time. Leaves none of its processes behind."""
    process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
    try:
        with contextlib.suppress(subprocess.TimeoutExpired):
            return process.wait(LIMIT)
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(GRACE)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def fault_in(job, code, output):
    """What is wrong with a run, if anything."""
    if code is None:
        return f"it did not end in {LIMIT} s"
    if re.search("^Traceback", output, re.M):
        return "an exception in the check"
    verdicts = re.findall("^(?:broken:|violations|MISSED).*", output, re.M)
    if job.bug and code == 0:
        return f"it no longer shows {job.bug}: if that is fixed, take its mark off in jobs.txt"
    seen = re.search("^violations (.*)", output, re.M)
    if code and not (code == 1 and seen and list(ast.literal_eval(seen[1])) == [job.symptom]):
        return " ".join(verdicts)[:300] or f"exit code {code}"


def main():
    jobs, parser = read_jobs(), argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", type=os.path.abspath, help="the folder that build.py filled")
    parser.add_argument("name", choices=jobs, metavar="name", help="the job's")
    parser.add_argument("--shift", type=int, default=0, help="is added to the job's seed")
    parser.add_argument("--full", action="store_true", help="leave out the job's --seconds, --history and --size, so that it has its whole length")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    job, folder, began = jobs[args.name], tempfile.mkdtemp(prefix=args.name[:12] + "."), time.monotonic()
    words = re.sub(r" --(seconds|history|size) \d+", "", " ".join(job.words)).split() if args.full else job.words
    words = [folder + "/d" if word == "DIR" else word for word in words] + ["--seed", str(job.seed + args.shift)]
    with open(folder + "/output", "w+", errors="replace") as f:
        code = run([sys.executable, "-B", f"{HERE}/{job.program}", args.programs + "/tessel", *words], f)
        f.seek(0)
        output = f.read()
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    line = f"{args.name:20} seed {words[-1]} {time.monotonic() - began:4.0f} s {used.ru_utime + used.ru_stime:4.0f} s of CPU"
    if fault := fault_in(job, code, output):
        print(output[-20000:], file=sys.stderr)
        print(f"FAIL {line}; {fault}; see {folder}")
        return 1
    shutil.rmtree(folder)
    print(f"pass {line}" + f"; shows {job.bug}" * bool(job.bug))


if __name__ == "__main__":
    sys.exit(main())
