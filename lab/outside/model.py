"""The chain as docs/protocol describes it: a signer, segments, a state tree and ICS-23. No code of Tessel's."""
import collections, contextlib, gc, os, struct, time
from bisect import bisect_left
from hashlib import sha256

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

ZERO, CHAIN_ID = bytes(32), 7

gc.set_threshold(700, 10, 1000)  # or a third of a judge's time goes to full collections, which walk every tree


def H(data):
    return sha256(data).digest()


def public_of(key):
    return key.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw)


class Key:
    def __init__(self, seed):
        key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public, self.sign = public_of(key), key.sign


def verifies(public, signature, message):
    with contextlib.suppress(InvalidSignature):
        return Ed25519PublicKey.from_public_bytes(public).verify(signature, message) is None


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
    __slots__ = "hash", "parent", "height", "weight", "time", "root", "tree", "keys", "valid", "diff_hash", "bytes", "segments", "far", "submitted"

    def beats(self, other):
        return (self.weight, other.hash) > (other.weight, self.hash)

    def ancestor(self, height):
        while self.height > height and self.parent:
            self = far if (far := getattr(self, "far", None)) and far.height >= height else self.parent
        return self

    def __repr__(self):
        return f"{self.height}:0x{self.hash.hex()}"


def descends(b, ancestor):
    return b.ancestor(ancestor.height) is ancestor


def compatible(a, b):
    return descends(a, b) or descends(b, a)


def fork_of(a, b):
    a, b = a.ancestor(b.height), b.ancestor(a.height)
    while a is not b:
        a, b = a.parent, b.parent
    return a


def best_of(blocks):
    return max(blocks, key=lambda b: (b.weight, [-x for x in b.hash]))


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


def erasure_code(packed, bad_parity):
    """The 64 chunks of a segment's content, and the levels of their Merkle tree, from the leaves up."""
    size = -(-len(packed) // 32)
    chunks = [packed[i * size:(i + 1) * size].ljust(size, b"\0") for i in range(32)]
    for r in range(32, 64):
        total = int(bad_parity and r == 63)
        for c in range(32):
            total ^= int.from_bytes(chunks[c].translate(_over[r ^ c]), "big")
        chunks.append(total.to_bytes(size, "big"))
    levels = [[H(bytes([0, i]) + c) for i, c in enumerate(chunks)]]
    while len(level := levels[-1]) > 1:
        levels.append([H(b"\1" + l[:20] + r[:20]) for l, r in zip(level[::2], level[1::2])])
    return chunks, levels


def chunks_of(segment, bad_parity=False):
    """A signed segment's chunks, as peers send them."""
    chunks, levels = erasure_code(segment[MANIFEST_BYTES:], bad_parity)
    return [segment[:MANIFEST_BYTES] + bytes([i]) + b"".join(levels[up][i >> up ^ 1][:20] for up in range(6)) + data for i, data in enumerate(chunks)]


def runs_of(writes, size=100_000):
    """Encodes writes in runs of about that many bytes, one for each segment."""
    runs = [b""]
    for write in writes:
        if len(runs[-1]) > size:
            runs.append(b"")
        runs[-1] += encode_diff([write])
    return runs


def encode_transactions(transactions):
    return b"".join(struct.pack(">I", len(t)) + t for t in transactions)


HEADER = struct.Struct(">14sQ32sQ32sQQ32sI32sI32sQH22s")
Header = collections.namedtuple("Header", "domain chain_id network height parent time weight body_hash body_size diff_hash diff_size root attempt segments challenge")
MANIFEST_BYTES = 126


def decode_header(raw):
    return Header(*HEADER.unpack(raw))


class Signer:
    def __init__(self):
        self.sequencer, self.finality, self.blocks, self.attempts = Key(b"\1" * 32), Key(b"\2" * 32), {}, 0
        self.clock, self.rotation = time.time, None  # a rotation is the first height of another key, and that key
        self.genesis_file = {"chainId": CHAIN_ID, "block0": {"time": 1700000000000}, "finalityKey": "0x" + self.finality.public.hex(),
                             "sequencers": [{"fromHeight": 1, "publicKey": "0x" + self.sequencer.public.hex()}]}
        self.genesis = self.seal(None, {}, coded=False)
        assert self.genesis.hash.hex().startswith("dbbddc0aaf20b9f7"), "block 0 of vectors.json"

    def move(self, height: int, pairs: dict[bytes, bytes]) -> Block:
        """Begins the chain at that height, with that state."""
        b, zero = Block(), decode_header(self.genesis.bytes[:HEADER.size])
        b.parent, b.far, b.tree, b.keys, b.valid, b.height, b.weight, b.time = None, None, updated(None, pairs), [], True, height, height, zero.time
        b.root = root_of(b.tree)
        b.hash = H(HEADER.pack(*zero._replace(height=height, weight=height, root=b.root)))
        self.genesis = self.blocks["0x" + b.hash.hex()] = b
        self.genesis_file["block0"] |= {"height": height, "stateRoot": "0x" + b.root.hex()}
        self.genesis_file["sequencers"][0]["fromHeight"] = height + 1
        return b

    def key_for(self, height, wrong=False):
        return self.rotation[1] if self.rotation and (height >= self.rotation[0]) != wrong else self.sequencer

    def seal(self, parent, writes, weight=1, flaw=None, coded=True, runs=None, padding=0, challenge=b"", bad_parity=None, root=None, delivery=(0, 0)):
        """A flaw makes the block invalid: "root" (that given, or any wrong one), "count" (the body miscounts the writes), "twice" (a key is written twice),
        "height" (it skips three), "weight" (with a weight of 0), "key" (the other one of a rotation) or "withheld" (no node will have all of it).
        Its segments carry the runs in place of its own writes, if there are any, and the one whose index is bad_parity has a false chunk.
        A block without segments claims the attempt and count in delivery. Padding is the size of a transaction."""
        b, items = Block(), list(writes.items()) + [(b"twice", b"1"), (b"twice", b"1")] * (flaw == "twice")
        diff, transactions = encode_diff(items), encode_transactions([os.urandom(padding)] * bool(padding))
        body = H(diff) + struct.pack(">I", len(items) + (flaw == "count")) + transactions
        assert len(body) + len(diff) <= 1 << 20
        b.parent, b.tree, b.keys, b.diff_hash = parent, updated(parent and parent.tree, dict(items)), list(writes), H(diff)
        b.height, b.weight, b.valid = (parent.height + 1, parent.weight + weight, parent.valid and not flaw) if parent else (0, 0, True)
        b.far = parent and (parent if parent.height % 256 == 0 else parent.far)  # a short cut for ancestor
        b.height += 3 * (flaw == "height")
        b.root, b.time = root or H(b"wrong") if flaw == "root" else root_of(b.tree), int(self.clock() * 1000) if parent else 1700000000000
        b.segments = self.segments(parent, runs or runs_of(items), transactions, bad_parity) if coded and (runs or flaw in (None, "root")) else []
        network, link = (self.genesis.hash, parent.hash) if parent else (ZERO, H(self.sequencer.public + self.finality.public))
        raw = HEADER.pack(b"tessel/header\2", CHAIN_ID, network, b.height, link, b.time, b.weight, H(body), len(body), H(diff), len(diff),
                          b.root, *(self.attempts, len(b.segments)) if b.segments else delivery, challenge)
        b.hash, b.bytes = H(raw), raw + self.key_for(b.height, flaw == "key").sign(H(raw)) + body + diff
        self.blocks["0x" + b.hash.hex()] = b
        return b

    def segments(self, parent, runs, transactions=b"", bad_parity=None):
        """The segments of a new attempt."""
        self.attempts += 1
        return [self.segment(parent, self.attempts, i, int(time.time() * 1000), run, transactions * (i == len(runs) - 1), i == bad_parity) for i, run in enumerate(runs)]

    def segment(self, parent, attempt, index, made, run, transactions=b"", bad_parity=False):
        """One signed segment, in the form that POST /segment takes."""
        packed = struct.pack(">BI", 0, len(run)) + run + transactions
        fields = struct.pack(">QHQ32sQI", attempt, index, parent.height, parent.hash, made, len(packed))
        signed = H(b"tessel/segment\1" + struct.pack(">Q", CHAIN_ID) + self.genesis.hash + fields + erasure_code(packed, bad_parity)[1][-1][0])
        return fields + self.key_for(parent.height + 1).sign(signed) + packed

    def certificate(self, block):
        raw = b"tessel/finality\2" + struct.pack(">Q32sQ", CHAIN_ID, self.genesis.hash, block.height) + block.hash
        return raw + self.finality.sign(H(raw))
