#!/usr/bin/env python3
"""Judges again each record in records/. All are lawful, and the judge once found a fault in the like of each. It then judges the made-up records of excuses.py, and the storm's refused saves.
It starts no node, and ignores its arguments."""
import glob, json, os, sys

import excuses, judge, store_storm

RECORDS = os.path.dirname(os.path.abspath(__file__)) + "/records/"


def misjudged_saves() -> list[str]:
    with open(RECORDS + "B4140-refused-saves.json") as f:
        wrong = [name for kind, cases in json.load(f).items() for name, refusal in cases.items() if store_storm.is_lawful(refusal) != (kind == "lawful")]
    print("misjudged saves:", wrong)
    return wrong


paths = sorted(glob.glob(RECORDS + "*.jsonl.gz"))
assert paths, "records/ is empty"
sys.exit(any([*map(judge.main, paths), excuses.main(), misjudged_saves()]))
