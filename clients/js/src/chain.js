// The chain's formats and rules: "The chain" in docs/protocol/README.md.
import { Reader, ZERO_HASH, check, fromHex, sha256, signedBy, toHex, uint } from './bytes.js'

const HEADER_TAG = Buffer.from('tessel/header\x02')
const CERTIFICATE_TAG = Buffer.from('tessel/finality\x02')
const SEGMENT_TAG = Buffer.from('tessel/segment\x01')
const RECORD_TAG = Buffer.from('tessel/rules\x01')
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

function encodeRecord ({ chainId, genesisHash, number, finalHeight, finalityKey, sequencers, signatures, certificate = '0x' }) {
  return Buffer.concat([
    RECORD_TAG, uint(8, chainId), fromHex(genesisHash), uint(8, number), uint(8, finalHeight), fromHex(finalityKey),
    uint(1, sequencers.length), ...sequencers.flatMap(s => [uint(8, s.fromHeight), fromHex(s.publicKey)]),
    uint(1, signatures.length), ...signatures.flatMap(s => [fromHex(s.publicKey), fromHex(s.signature)]), fromHex(certificate)
  ])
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

    this.founding = { sequencer: this.sequencers[0].key, finality: this.finalityKey }
    this.rules = json.rules && { keys: json.rules.keys.map(fromHex), threshold: json.rules.threshold }
    this.record = { number: 0n, hash: ZERO_HASH }
    if (json.rules?.record) this.takeRecord(encodeRecord(json.rules.record))
  }

  // Goes over to the keys of an encoded rules record, and returns the block of its certificate, if any. It throws, and changes
  // nothing, unless the record is signed and beats the one in force.
  takeRecord (bytes) {
    const r = new Reader(bytes)
    check(r.bytes(13).equals(RECORD_TAG) && r.uint64() === this.chainId && r.bytes(32).equals(this.block0.hash), 'not a rules record of this launch')
    const number = r.uint64()
    r.uint64() // finalHeight bounds proofs of freshness, which this client does not ask for
    const finalityKey = r.bytes(32)
    const sequencers = Array.from({ length: r.uint(1) }, () => ({ fromHeight: r.uint64(), key: r.bytes(32) }))
    const hash = sha256(bytes.subarray(0, bytes.length - r.rest.length))
    const signatures = Array.from({ length: r.uint(1) }, () => ({ key: r.bytes(32), signature: r.bytes(64) }))

    check(number === this.record.number ? hash.compare(this.record.hash) < 0 : number > this.record.number, 'the rules record is old')
    check(sequencers[0]?.key.equals(this.founding.sequencer) && sequencers[0].fromHeight <= this.block0.height + 1n, 'the rules record lacks the founding key')
    check(sequencers.every((s, i) => i === 0 || s.fromHeight > sequencers[i - 1].fromHeight), "the rules record's heights do not rise")
    const hasSigned = key => {
      const first = signatures.find(s => s.key.equals(key))
      return first && signedBy(key, hash, first.signature)
    }
    check(this.rules && this.rules.keys.filter(hasSigned).length >= this.rules.threshold, 'the rules record has too few signatures')
    check(!r.done || finalityKey.equals(this.founding.finality), 'the rules record lacks a certificate')
    const final = r.done ? undefined : this.verifyCertificate(r.rest, finalityKey)
    Object.assign(this, { sequencers, finalityKey, record: { number, hash } })
    return final
  }

  keyAt (height) { return this.sequencers.findLast(s => s.fromHeight <= height)?.key }

  verifyHeader (signed) {
    check(signed.length === 310, 'a signed header has 310 bytes')
    const header = { ...parseHeader(signed.subarray(0, 246)), signature: signed.subarray(246) }
    header.signer = this.keyAt(header.height)
    check(header.chainId === this.chainId, 'the header is of another chain')
    check(header.genesisHash.equals(this.block0.hash), 'the header is of another launch')
    check(header.signer && signedBy(header.signer, header.hash, header.signature), 'the header has a bad signature')
    return header
  }

  verifyManifest ({ fields, height, root, signature }) {
    const signer = this.keyAt(height)
    const digest = sha256(SEGMENT_TAG, uint(8, this.chainId), this.block0.hash, fields, root)
    check(signer && signedBy(signer, digest, signature), 'the chunk has a bad proof or signature')
  }

  verifyCertificate (bytes, key = this.finalityKey) {
    check(bytes.length === 160, 'a certificate has 160 bytes')
    const r = new Reader(bytes)
    check(r.bytes(16).equals(CERTIFICATE_TAG) && r.uint64() === this.chainId, 'not a certificate of this chain')
    check(r.bytes(32).equals(this.block0.hash), 'the certificate is of another launch')
    const final = { height: r.uint64(), hash: r.bytes(32) }
    check(signedBy(key, sha256(bytes.subarray(0, 96)), r.rest), 'the certificate has a bad signature')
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
