#!/usr/bin/env python3
"""Judges again each record in records/. All are lawful, and the judge once found a fault in the like of each. It then judges the made-up records of excuses.py.
It starts no node, and ignores its arguments."""
import glob, os, sys

import excuses, judge

paths = sorted(glob.glob(os.path.dirname(os.path.abspath(__file__)) + "/records/*.jsonl.gz"))
assert paths, "records/ is empty"
sys.exit(any([*map(judge.main, paths), excuses.main()]))
