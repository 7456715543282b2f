"""The chain as docs/protocol describes it: a signer, segments, a state tree and ICS-23. No code of Tessel's."""
import os, struct, time
from bisect import bisect_left
from hashlib import sha256, sha512

ZERO, CHAIN_ID = bytes(32), 7


def H(data):
    return sha256(data).digest()


# Ed25519, for signing only.
P, L = 2**255 - 19, 2**252 + 27742317777372353535851937790883648493
D = -121665 * pow(121666, -1, P) % P


def _add(p, q):
    a, b, c, d = (p[1] - p[0]) * (q[1] - q[0]) % P, (p[1] + p[0]) * (q[1] + q[0]) % P, 2 * p[3] * q[3] * D % P, 2 * p[2] * q[2] % P
    return (b - a) * (d - c) % P, (d + c) * (b + a) % P, (d - c) * (d + c) % P, (b - a) * (b + a) % P


_x, _y = 15112221349535400772501151409588531511454012693041857206046113283949847762202, 4 * pow(5, -1, P) % P
_table, _base = [], (_x, _y, 1, _x * _y % P)
for _ in range(32):
    _table.append([(0, 1, 1, 0)])
    for _ in range(256):
        _table[-1].append(_add(_table[-1][-1], _base))
    _base = _table[-1][256]


def _point(scalar):
    p = (0, 1, 1, 0)
    for row, byte in zip(_table, scalar.to_bytes(32, "little")):
        p = _add(p, row[byte])
    z = pow(p[2], -1, P)
    return (p[1] * z % P | (p[0] * z % P & 1) << 255).to_bytes(32, "little")


class Key:
    def __init__(self, seed):
        h = sha512(seed).digest()
        self.a, self.prefix = int.from_bytes(h[:32], "little") & (1 << 254) - 8 | 1 << 254, h[32:]
        self.public = _point(self.a)

    def sign(self, message):
        r = int.from_bytes(sha512(self.prefix + message).digest(), "little") % L
        k = int.from_bytes(sha512((R := _point(r)) + self.public + message).digest(), "little")
        return R + ((r + k * self.a) % L).to_bytes(32, "little")


def peer_id(seed):
    """The libp2p id of the node whose node.key holds this seed."""
    n, text = int.from_bytes(bytes.fromhex("2408011220") + Key(seed).public, "big"), ""
    while n:
        n, text = n // 58, "123456789ABCDEFGHJKLMNPQRSTUVWXYZabcdefghijkmnopqrstuvwxyz"[n % 58] + text
    return "1" + text


# A tree is None, a leaf (hash, path, key, value) or a fork (hash, left, right). It never changes, so every block keeps its own.
def path_of(key):
    return int.from_bytes(H(key), "big")


def root_of(tree):
    return tree[0] if tree else ZERO


def updated(tree, writes):
    leaves = {path_of(k): v and (H(b"\0" + H(k) + H(v)), path_of(k), k, v) for k, v in writes.items()}
    return _update(tree, sorted(leaves), leaves, 255)


def _update(tree, paths, leaves, bit):
    if not paths:
        return tree
    if tree is None or len(tree) == 4:
        if tree and tree[1] not in leaves:
            leaves[tree[1]], paths = tree, sorted(paths + [tree[1]])
        if len(paths) == 1:
            return leaves[paths[0]]
        tree = (None, None, None)
    cut = bisect_left(paths, (paths[0] >> bit | 1) << bit)
    left, right = _update(tree[1], paths[:cut], leaves, bit - 1), _update(tree[2], paths[cut:], leaves, bit - 1)
    if not (left and right) and len(left or right or "none") == 4:
        return left or right
    return H(b"\1" + root_of(left) + root_of(right)), left, right


def get(tree, key):
    path, bit = path_of(key), 255
    while tree and len(tree) == 3:
        tree, bit = tree[1 + (path >> bit & 1)], bit - 1
    return tree[3] if tree and tree[2] == key else None


def entries(tree):
    if tree and len(tree) == 4:
        yield tree[2], tree[3]
    elif tree:
        yield from entries(tree[1])
        yield from entries(tree[2])


def neighbour(tree, path, side, bit=255, on_path=True):
    """The nearest key to the left (side 0) or right (1) of a path."""
    if not tree or len(tree) == 4:
        return tree[2] if tree and (tree[1] > path if side else tree[1] < path) else None
    first = path >> bit & 1 if on_path else 1 - side
    return neighbour(tree[1 + first], path, side, bit - 1, on_path) or (first != side and neighbour(tree[1 + side], path, side, bit - 1, False)) or None


def fields_of(data):
    fields, at = {}, 0

    def varint():
        nonlocal at
        n = shift = 0
        while True:
            n, shift, at = n | (data[at] & 127) << shift, shift + 7, at + 1
            if data[at - 1] < 128:
                return n
    while at < len(data):
        tag, value = varint(), varint()
        if tag & 7 == 2:
            value, at = data[at:at + value], at + value
        fields.setdefault(tag >> 3, []).append(value)
    return fields


def _exists(tree, key, proof):
    f = fields_of(proof)
    node = H(b"\0" + H(f[1][0]) + H(f[2][0]))
    for step in map(fields_of, f.get(4, [])):
        node = H(step[2][0] + node + step.get(3, [b""])[0])
    return f[1][0] == key and node == root_of(tree)


def proves(tree, key, proof):
    if not tree:
        return not proof
    f = fields_of(proof)
    if get(tree, key):
        return 1 in f and _exists(tree, key, f[1][0])
    f = fields_of(f[2][0]) if 2 in f else {}
    sides = [(neighbour(tree, path_of(key), side), f.get(2 + side)) for side in (0, 1)]
    return f.get(1) == [key] and all(_exists(tree, k, p[0]) if k and p else not k and not p for k, p in sides)


class Block:
    __slots__ = "hash", "parent", "height", "weight", "time", "root", "tree", "keys", "valid", "diff_hash", "bytes", "segments", "far"

    def beats(self, other):
        return (self.weight, other.hash) > (other.weight, self.hash)

    def ancestor(self, height):
        while self.height > height:
            self = far if (far := getattr(self, "far", None)) and far.height >= height else self.parent
        return self

    def __repr__(self):
        return f"{self.height}:0x{self.hash.hex()}"


def encode_diff(writes):
    return b"".join(struct.pack(">HI", len(k), len(v or b"")) + k + (v or b"") for k, v in writes)


def decode_diff(diff):
    at = 0
    while at < len(diff):
        k, v = struct.unpack_from(">HI", diff, at)
        yield diff[at + 6:at + 6 + k], diff[at + 6 + k:at + 6 + k + v] or None
        at += 6 + k + v


# The erasure code of segments: a Cauchy matrix over GF(2^8).
_exp = [1]
for _ in range(509):
    _exp.append(_exp[-1] << 1 ^ (0x11d if _exp[-1] & 128 else 0))
_log = {v: i for i, v in enumerate(_exp[:255])}
_over = {d: bytes([0] + [_exp[_log[x] + 255 - _log[d]] for x in range(1, 256)]) for d in range(1, 64)}


def chunks_root(packed):
    size = -(-len(packed) // 32)
    chunks = [packed[i * size:(i + 1) * size].ljust(size, b"\0") for i in range(32)]
    for r in range(32, 64):
        total = 0
        for c in range(32):
            total ^= int.from_bytes(chunks[c].translate(_over[r ^ c]), "big")
        chunks.append(total.to_bytes(size, "big"))
    level = [H(bytes([0, i]) + c) for i, c in enumerate(chunks)]
    while len(level) > 1:
        level = [H(b"\1" + l[:20] + r[:20]) for l, r in zip(level[::2], level[1::2])]
    return level[0]


HEADER = struct.Struct(">14sQ32sQ32sQQ32sI32sI32sQH22x")
SEGMENT_BYTES = 100_000


class Signer:
    def __init__(self):
        self.sequencer, self.finality, self.blocks, self.attempts = Key(b"\1" * 32), Key(b"\2" * 32), {}, 0
        self.clock = time.time
        self.genesis_file = {"chainId": CHAIN_ID, "block0": {"time": 1700000000000}, "finalityKey": "0x" + self.finality.public.hex(),
                             "sequencers": [{"fromHeight": 1, "publicKey": "0x" + self.sequencer.public.hex()}]}
        self.genesis = self.seal(None, {}, coded=False)
        assert self.genesis.hash.hex().startswith("dbbddc0aaf20b9f7"), "block 0 of vectors.json"

    def seal(self, parent, writes, weight=1, flaw=None, coded=True, streamed=None, padding=0):
        """A flaw makes the block invalid: "root", "count" (the body miscounts the writes), "twice" (a key is written twice), "height" (it skips three) or "weight" (with a weight of 0).
        Its segments carry the streamed writes in place of its own, if there are any. Padding is the size of a transaction, and needs coded=False."""
        b, items = Block(), list(writes.items()) + [(b"twice", b"1"), (b"twice", b"1")] * (flaw == "twice")
        diff = encode_diff(items)
        body = H(diff) + struct.pack(">I", len(items) + (flaw == "count")) + (struct.pack(">I", padding) + os.urandom(padding)) * bool(padding)
        assert len(body) + len(diff) <= 1 << 20
        b.parent, b.tree, b.keys, b.diff_hash = parent, updated(parent and parent.tree, dict(items)), list(writes), H(diff)
        b.height, b.weight, b.valid = (parent.height + 1, parent.weight + weight, parent.valid and not flaw) if parent else (0, 0, True)
        b.far = parent and (parent if parent.height % 256 == 0 else parent.far)  # a short cut for ancestor
        b.height += 3 * (flaw == "height")
        b.root, b.time = H(b"wrong") if flaw == "root" else root_of(b.tree), int(self.clock() * 1000) if parent else 1700000000000
        b.segments = self.segments(parent, streamed or items) if coded and flaw in (None, "root") else []
        network, link = (self.genesis.hash, parent.hash) if parent else (ZERO, H(self.sequencer.public + self.finality.public))
        raw = HEADER.pack(b"tessel/header\2", CHAIN_ID, network, b.height, link, b.time, b.weight, H(body), len(body), H(diff), len(diff),
                          b.root, self.attempts if b.segments else 0, len(b.segments))
        b.hash, b.bytes = H(raw), raw + self.sequencer.sign(H(raw)) + body + diff
        self.blocks["0x" + b.hash.hex()] = b
        return b

    def segments(self, parent, items):
        """The writes as signed segments of a new attempt, in the form that POST /segment takes."""
        self.attempts, runs, out = self.attempts + 1, [b""], []
        for write in items:
            if len(runs[-1]) > SEGMENT_BYTES:
                runs.append(b"")
            runs[-1] += encode_diff([write])
        for index, run in enumerate(runs):
            packed = struct.pack(">BI", 0, len(run)) + run
            fields = struct.pack(">QHQ32sQI", self.attempts, index, parent.height, parent.hash, int(time.time() * 1000), len(packed))
            signed = H(b"tessel/segment\1" + struct.pack(">Q", CHAIN_ID) + self.genesis.hash + fields + chunks_root(packed))
            out.append(fields + self.sequencer.sign(signed) + packed)
        return out

    def certificate(self, block):
        raw = b"tessel/finality\2" + struct.pack(">Q32sQ", CHAIN_ID, self.genesis.hash, block.height) + block.hash
        return raw + self.finality.sign(H(raw))
