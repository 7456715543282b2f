// The state tree and its snapshot chunks: docs/protocol/state.md.
import { Reader, ZERO_HASH, check, sha256, toHex } from './bytes.js'
import { parseWrites } from './chain.js'

const bit = (path, depth) => (path[depth >> 3] >> (7 - (depth & 7))) & 1
const inner = (left, right) => sha256(Buffer.of(1), left, right)

function leafOf ({ key, value }) {
  const path = sha256(key)
  return { path, hash: sha256(Buffer.of(0), path, sha256(value)) }
}

function subtreeHash (leaves, depth) {
  if (leaves.length <= 1) return leaves[0]?.hash ?? ZERO_HASH
  const half = side => subtreeHash(leaves.filter(leaf => bit(leaf.path, depth) === side), depth + 1)
  return inner(half(0), half(1))
}

// A State hashes the whole tree for each root, which suits only a small chain.
export class State {
  #leaves = new Map()

  get root () { return subtreeHash([...this.#leaves.values()], 0) }

  // Returns the state after some writes, and leaves this one as it is.
  after (writes) {
    const next = new State()
    next.#leaves = new Map(this.#leaves)
    for (const write of writes) {
      if (write.value) next.#leaves.set(toHex(write.key), leafOf(write))
      else next.#leaves.delete(toHex(write.key))
    }
    return next
  }

  apply (block) {
    const next = this.after(block.writes)
    check(next.root.equals(block.header.stateRoot), 'the diff does not give the state root')
    return next
  }
}

// Returns the chunk's prefix, and every entry of the header's state that lies under it.
export function verifySnapshotChunk (header, bytes) {
  const r = new Reader(bytes)
  check(r.uint64() === header.height, 'the chunk is of another height')
  const prefix = r.bytes(8)
  const length = r.uint(1)
  const siblings = Array.from({ length: r.uint(1) }, () => r.bytes(32))
  const entries = parseWrites(r.rest)

  check(length <= 64 && BigInt.asUintN(64 - length, prefix.readBigUInt64BE()) === 0n, 'the prefix is malformed')
  check(siblings.length === length || (siblings.length < length && entries.length <= 1), 'the siblings do not fit the prefix')
  check(entries.every(entry => entry.value), 'the chunk has a delete')
  const leaves = entries.map(leafOf)
  check(leaves.every((leaf, i) => i === 0 || leaves[i - 1].path.compare(leaf.path) < 0), 'the entries are out of order')
  check(leaves.every(leaf => siblings.every((_, d) => bit(leaf.path, d) === bit(prefix, d))), 'an entry is outside the prefix')

  const climb = (hash, sibling, depth) => bit(prefix, depth) ? inner(sibling, hash) : inner(hash, sibling)
  const root = siblings.reduceRight(climb, subtreeHash(leaves, siblings.length))
  check(root.equals(header.stateRoot), 'the chunk does not lead to the state root')
  return { path: prefix.readBigUInt64BE(), length, entries }
}
