"""The fields of results, as docs/rpc.md gives them. A result may have more."""
import re

BYTES, HASH = re.compile("0x[0-9a-f]*"), re.compile("0x[0-9a-f]{64}")
REF = {"height": int, "hash": HASH}
HEADER = REF | {"parent": HASH, "time": int, "weight": int, "stateRoot": HASH, "raw": BYTES, "signature": BYTES}
WRITES = [{"key": BYTES, "value": (BYTES, None)}]

# A tuple lists alternatives, and a name that ends in ? may be absent.
SHAPES = {
    "status": {"state": ("syncing", "unwinding", "live", "halted"), "reason?": str, "stale": bool, "head": REF, "finalized": REF, "base": REF, "certified": REF,
               "saved": {"headers": int, "bodies": int, "diffs": int}, "peers": {"inbound": int, "outbound": int}, "addresses": [str], "gaps?": [{"first": int, "last": int}]},
    "getHeader": HEADER,
    "getBlock": {"header": HEADER, "transactions": [BYTES], "diff": WRITES},
    "getState": REF | {"stateRoot": HASH, "stale": bool, "values": [(BYTES, None)], "proofs?": [BYTES]},
    "heads": HEADER | {"type": ("head", "reorg"), "removed?": [REF], "added?": [REF]},
    "changes": REF | {"type": ("apply", "undo"), "parent": HASH, "finalized": REF, "changes": WRITES},
}


def wrong_fields(value, shape):
    return [name for name, part in shape.items() if not (fits(value[name.rstrip("?")], part) if name.rstrip("?") in value else name.endswith("?"))]


def fits(value, shape):
    match shape:
        case dict():
            return type(value) is dict and not wrong_fields(value, shape)
        case list():
            return type(value) is list and all(fits(item, shape[0]) for item in value)
        case tuple():
            return any(fits(value, alternative) for alternative in shape)
        case re.Pattern():
            return type(value) is str and len(value) % 2 == 0 and bool(shape.fullmatch(value))
    return type(value) is shape or value == shape


def misfit(result, kind):
    """The names of the fields that are missing or ill-formed."""
    wrong = wrong_fields(result, SHAPES.get(kind, {}))
    if kind == "status" and not wrong:
        return ["reason"] * ((result["state"] == "live") == bool(result.get("reason"))) + ["addresses"] * (not result["addresses"])
    return wrong
