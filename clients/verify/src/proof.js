// Proofs of presence and absence: docs/protocol/state.md.
//
// They come as ICS-23 messages, but only their keys, values and sibling hashes are read. How those
// are hashed, and on which side each sibling lies, follows from the tree's rules and never from the proof.
import { Reader, ZERO_HASH, concat, equal, sha256, toHex } from './bytes.js'
import { check } from './errors.js'

const LEAF = [0]
const INNER = [1]
const PATH_BITS = 256

const VARINT = 0
const BYTES = 2

// Returns the values of a protobuf message's first four fields that hold bytes, as a list for each.
function fieldsOf (message = new Uint8Array()) {
  const fields = [[], [], [], []]
  for (const r = new Reader(message); r.rest.length > 0;) {
    const tag = r.varint()
    const type = tag & 7
    check(type === VARINT || type === BYTES, 'a proof is malformed')
    const size = r.varint()
    if (type === BYTES) {
      const value = r.bytes(size)
      const values = fields[(tag >> 3) - 1] ?? []
      check(values.push(value) <= PATH_BITS, 'a proof is too long')
    }
  }
  return fields
}

// Reads an ExistenceProof. The siblings are from the root down.
async function parseBranch (message) {
  const [[key], [value], , steps] = fieldsOf(message)
  check(key && value, 'a proof of presence is missing')
  const siblings = steps.reverse().map(step => {
    const [, [prefix = []], [suffix = []]] = fieldsOf(step)
    check(prefix.length + suffix.length === 33, 'a proof is malformed')
    return concat(prefix, suffix).subarray(1)
  })
  return { path: await sha256(key), value, siblings }
}

const bitOf = (path, depth) => (path[depth >> 3] >> (7 - depth % 8)) & 1

async function rootOf ({ path, value, siblings }) {
  let hash = await sha256(LEAF, path, await sha256(value))
  for (let depth = siblings.length - 1; depth >= 0; depth--) {
    hash = await (bitOf(path, depth) ? sha256(INNER, siblings[depth], hash) : sha256(INNER, hash, siblings[depth]))
  }
  return toHex(hash)
}

// A branch rules out another path that leaves it into an empty subtree, or that stays with it down to its leaf.
function rulesOut (branch, path) {
  let depth = 0
  while (depth < PATH_BITS && bitOf(branch.path, depth) === bitOf(path, depth)) depth++
  return depth < PATH_BITS && (depth >= branch.siblings.length || equal(branch.siblings[depth], ZERO_HASH))
}

// Throws unless the key has that value under the root, or is absent if the value is null.
export async function checkProof (root, key, value, proof) {
  if (value === null && root === toHex(ZERO_HASH)) return
  const path = await sha256(key)
  const [[presence], [absence]] = fieldsOf(proof)
  if (value !== null) {
    const { siblings } = await parseBranch(presence)
    check(await rootOf({ path, value, siblings }) === root, `the value of ${toHex(key)} is not proved`)
    return
  }
  // An absent key's path ends at a leaf or beside a subtree, so one of its two neighbours is enough.
  const [, [left], [right]] = fieldsOf(absence)
  const branches = await Promise.all([left, right].filter(Boolean).map(parseBranch))
  const witness = branches.find(branch => rulesOut(branch, path))
  check(witness && await rootOf(witness) === root, `the absence of ${toHex(key)} is not proved`)
}
