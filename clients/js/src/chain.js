// The chain's formats and rules: "The chain" in docs/protocol/README.md.
import { Reader, ZERO_HASH, check, fromHex, sha256, signedBy, toHex, uint } from './bytes.js'

const HEADER_TAG = Buffer.from('tessel/header\x02')
const CERTIFICATE_TAG = Buffer.from('tessel/finality\x02')
const SEGMENT_TAG = Buffer.from('tessel/segment\x01')
const MAX_PAYLOAD_BYTES = 1 << 20

function parseHeader (raw) {
  const r = new Reader(raw)
  check(r.bytes(14).equals(HEADER_TAG), 'not a header of version 2')
  return {
    raw,
    hash: sha256(raw),
    chainId: r.uint64(),
    genesisHash: r.bytes(32),
    height: r.uint64(),
    parent: r.bytes(32),
    time: r.uint64(),
    weight: r.uint64(),
    bodyHash: r.bytes(32),
    bodyLength: r.uint(4),
    diffHash: r.bytes(32),
    diffLength: r.uint(4),
    stateRoot: r.bytes(32),
    attempt: r.bytes(8),
    segments: r.uint(2),
    challenge: r.bytes(22)
  }
}

// A Genesis holds a chain's keys, so it checks all that is signed.
export class Genesis {
  constructor (json) {
    check(Number.isSafeInteger(json.block0?.time), 'block0.time of the genesis is missing, or is not a whole number')
    this.chainId = BigInt(json.chainId)
    this.sequencers = json.sequencers.map(s => ({ fromHeight: BigInt(s.fromHeight), key: fromHex(s.publicKey) }))
    this.finalityKey = fromHex(json.finalityKey)

    const diffHash = sha256()
    const body = Buffer.concat([diffHash, uint(4, 0)])
    const height = uint(8, json.block0.height ?? 0) // and the weight
    const root = json.block0.stateRoot ? fromHex(json.block0.stateRoot) : ZERO_HASH
    this.block0 = parseHeader(Buffer.concat([
      HEADER_TAG, uint(8, this.chainId), ZERO_HASH, height, sha256(this.sequencers[0].key, this.finalityKey),
      uint(8, json.block0.time), height, sha256(body), uint(4, body.length), diffHash, uint(4, 0), root, ZERO_HASH
    ]))
  }

  verifyHeader (signed) {
    check(signed.length === 310, 'a signed header has 310 bytes')
    const header = { ...parseHeader(signed.subarray(0, 246)), signature: signed.subarray(246) }
    const signer = this.sequencers.findLast(s => s.fromHeight <= header.height)
    check(header.chainId === this.chainId, 'the header is of another chain')
    check(header.genesisHash.equals(this.block0.hash), 'the header is of another launch')
    check(signer && signedBy(signer.key, header.hash, header.signature), 'the header has a bad signature')
    return header
  }

  verifyManifest ({ fields, height, root, signature }) {
    const signer = this.sequencers.findLast(s => s.fromHeight <= height)
    const digest = sha256(SEGMENT_TAG, uint(8, this.chainId), this.block0.hash, fields, root)
    check(signer && signedBy(signer.key, digest, signature), 'the chunk has a bad proof or signature')
  }

  verifyCertificate (bytes) {
    check(bytes.length === 160, 'a certificate has 160 bytes')
    const r = new Reader(bytes)
    check(r.bytes(16).equals(CERTIFICATE_TAG) && r.uint64() === this.chainId, 'not a certificate of this chain')
    check(r.bytes(32).equals(this.block0.hash), 'the certificate is of another launch')
    const final = { height: r.uint64(), hash: r.bytes(32) }
    check(signedBy(this.finalityKey, sha256(bytes.subarray(0, 96)), r.rest), 'the certificate has a bad signature')
    return final
  }
}

export function verifyLink (parent, child) {
  check(child.parent.equals(parent.hash), 'the header does not name its parent')
  check(child.height === parent.height + 1n, "the height is not the parent's plus one")
  check(child.weight > parent.weight, "the weight is not above the parent's")
}

export function beats (a, b) {
  return a.weight === b.weight ? a.hash.compare(b.hash) < 0 : a.weight > b.weight
}

// A null value deletes its key.
export function parseWrites (bytes) {
  const writes = []
  for (const r = new Reader(bytes); !r.done;) {
    const keyLength = r.uint(2)
    const valueLength = r.uint(4)
    check(keyLength >= 1 && keyLength <= 256 && valueLength <= 65536, 'a key or value has an illegal length')
    writes.push({ key: r.bytes(keyLength), value: valueLength > 0 ? r.bytes(valueLength) : null })
  }
  return writes
}

// Checks every rule but the state root, which State.apply does.
export function verifyPayload (header, body, diff) {
  check(sha256(body).equals(header.bodyHash), 'the body misses its hash')
  check(sha256(diff).equals(header.diffHash), 'the diff misses its hash')

  // The bytes are as signed, so from here on a failure is the signer's and not the sender's.
  check(body.length === header.bodyLength && diff.length === header.diffLength, 'the header has a wrong length')
  check(body.length + diff.length <= MAX_PAYLOAD_BYTES, 'the block is too large')
  const writes = parseWrites(diff)
  check(new Set(writes.map(w => toHex(w.key))).size === writes.length, 'a key is written twice')
  const r = new Reader(body)
  check(r.bytes(32).equals(header.diffHash), 'the body declares another diff')
  check(r.uint(4) === writes.length, 'the body declares another number of writes')
  const transactions = []
  while (!r.done) transactions.push(r.bytes(r.uint(4)))
  return { header, body, diff, transactions, writes }
}
