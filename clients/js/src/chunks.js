// A new block's coded chunks: "Chunks" in docs/protocol/relay.md.
import { check, sha256, uint } from './bytes.js'

const DATA_CHUNKS = 64
const LEVELS = 7
const SIBLING_BYTES = 20
const START_BYTES = 2

const short = hash => hash.subarray(0, SIBLING_BYTES)
const leaf = (index, start, data) => sha256(Buffer.of(0, index), start, data)
const node = (left, right) => sha256(Buffer.of(1), short(left), short(right))

export function chunkSet (indices) {
  const set = Buffer.alloc(16)
  for (const i of indices) set[i >> 3] |= 1 << (i & 7)
  return set
}

export function verifyChunk (header, { index, proof, data }) {
  check(index < 2 * DATA_CHUNKS && proof.length === START_BYTES + LEVELS * SIBLING_BYTES, 'the chunk is malformed')
  let hash = leaf(index, proof.subarray(0, START_BYTES), data)
  for (let level = 0; level < LEVELS; level++) {
    const sibling = proof.subarray(START_BYTES + level * SIBLING_BYTES)
    hash = (index >> level) & 1 ? node(sibling, hash) : node(hash, sibling)
  }
  check(hash.equals(header.chunkRoot), 'the chunk does not lead to the chunk root')
}

// The powers of 2 in GF(2^8), and their logarithms.
const EXP = []
const LOG = []
for (let i = 0, x = 1; i < 255; i++, x = (x << 1) ^ (x & 0x80 ? 0x11d : 0)) {
  EXP[i] = x
  LOG[x] = i
}
const divide = (a, b) => a === 0 ? 0 : EXP[(LOG[a] + 255 - LOG[b]) % 255]

// Returns all 128 chunks of a block.
export function encodeChunks ({ body, diff }) {
  const size = Math.max(1, Math.ceil((body.length + diff.length) / DATA_CHUNKS))
  const padded = Buffer.concat([diff, body], DATA_CHUNKS * size)
  const data = Array.from({ length: DATA_CHUNKS }, (_, c) => padded.subarray(c * size, (c + 1) * size))
  const parity = r => Buffer.alloc(size).map((_, b) => data.reduce((sum, chunk, c) => sum ^ divide(chunk[b], r ^ c), 0))
  return [...data, ...data.map((_, i) => parity(DATA_CHUNKS + i))]
}

export function chunkRoot (block) {
  const chunks = encodeChunks(block)
  const size = chunks[0].length
  const starts = Array(chunks.length).fill(0)
  for (let at = 0; at < block.diff.length; at += 6 + block.diff.readUInt16BE(at) + block.diff.readUInt32BE(at + 2)) {
    starts[Math.floor(at / size)] ||= at % size + 1
  }
  const hash = (first, count) => count === 1
    ? leaf(first, uint(START_BYTES, starts[first]), chunks[first])
    : node(hash(first, count / 2), hash(first + count / 2, count / 2))
  return hash(0, chunks.length)
}
