// The segments in which new blocks travel, and their chunks: see docs/protocol/relay.md.
import { Reader, check, sha256, toHex, uint } from './bytes.js'
import { parseWrites } from './chain.js'

const LEVELS = 6
const CHUNKS = 1 << LEVELS
export const NEEDED = CHUNKS / 2
const SIBLING_BYTES = 20
const FIELD_BYTES = 62

const short = hash => hash.subarray(0, SIBLING_BYTES)
const leaf = (stripe, data) => sha256(Buffer.of(0, stripe), data)
const node = (left, right) => sha256(Buffer.of(1), short(left), short(right))

export function verifyChunk (genesis, bytes) {
  const r = new Reader(bytes)
  const chunk = {
    fields: bytes.subarray(0, FIELD_BYTES),
    attempt: r.bytes(8),
    index: r.uint(2),
    height: r.uint64() + 1n,
    parent: r.bytes(32),
    time: r.uint64(),
    length: r.uint(4),
    signature: r.bytes(64),
    stripe: r.uint(1),
    proof: r.bytes(LEVELS * SIBLING_BYTES),
    data: r.rest
  }
  check(chunk.stripe < CHUNKS && chunk.data.length === Math.ceil(chunk.length / NEEDED), 'the chunk is malformed')
  chunk.root = leaf(chunk.stripe, chunk.data)
  for (let level = 0; level < LEVELS; level++) {
    const sibling = chunk.proof.subarray(level * SIBLING_BYTES)
    chunk.root = (chunk.stripe >> level) & 1 ? node(sibling, chunk.root) : node(chunk.root, sibling)
  }
  genesis.verifyManifest(chunk)
  return chunk
}

// The powers of 2 in GF(2^8), and their logarithms.
const EXP = []
const LOG = []
for (let i = 0, x = 1; i < 255; i++, x = (x << 1) ^ (x & 0x80 ? 0x11d : 0)) {
  EXP[i] = x
  LOG[x] = i
}
const multiply = (a, b) => a === 0 || b === 0 ? 0 : EXP[(LOG[a] + LOG[b]) % 255]
const inverse = a => EXP[(255 - LOG[a]) % 255]

// How much of each data chunk goes into the chunk of a stripe.
const weights = stripe => Buffer.alloc(NEEDED).map((_, c) => stripe < NEEDED ? Number(c === stripe) : inverse(stripe ^ c))

// Takes enough different chunks of one segment. Returns its packed content.
export function rebuild (chunks) {
  // Gauss-Jordan elimination leaves the data chunks on the right of the rows.
  let rows = chunks.slice(0, NEEDED).map(chunk => Buffer.concat([weights(chunk.stripe), chunk.data]))
  for (let c = 0; c < NEEDED; c++) {
    const [found] = rows.splice(rows.findIndex((row, r) => r >= c && row[c] !== 0), 1)
    const pivot = found.map(x => multiply(x, inverse(found[c])))
    rows = rows.map(row => row.map((x, i) => x ^ multiply(row[c], pivot[i])))
    rows.splice(c, 0, pivot)
  }
  return Buffer.concat(rows.map(row => row.subarray(NEEDED)), chunks[0].length)
}

// The root of the tree over the chunks of some packed content.
export function rootOf (packed) {
  const size = Math.ceil(packed.length / NEEDED)
  const padded = Buffer.concat([packed], NEEDED * size)
  const encode = weights => Buffer.alloc(size).map((_, b) => weights.reduce((sum, weight, c) => sum ^ multiply(weight, padded[c * size + b]), 0))
  const hash = (first, count) => count === 1
    ? leaf(first, encode(weights(first)))
    : node(hash(first, count / 2), hash(first + count / 2, count / 2))
  return hash(0, CHUNKS)
}

// Packs a segment's content without compressing it.
export const pack = ({ writes, transactions }) => Buffer.concat([Buffer.of(0), uint(4, writes.length), writes, transactions])

// Makes a body and a diff of an attempt's contents, in order.
export function join (contents) {
  const last = new Map()
  for (const write of parseWrites(Buffer.concat(contents.map(c => c.writes)))) {
    last.delete(toHex(write.key))
    last.set(toHex(write.key), write)
  }
  const encode = (key, value) => [uint(2, key.length), uint(4, value.length), key, value]
  const diff = Buffer.concat([...last.values()].flatMap(w => encode(w.key, w.value ?? Buffer.alloc(0))))
  return { body: Buffer.concat([sha256(diff), uint(4, last.size), ...contents.map(c => c.transactions)]), diff }
}
