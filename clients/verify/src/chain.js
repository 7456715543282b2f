// The genesis, and what its keys sign: "The chain" in docs/protocol/README.md.
import { Reader, ZERO_HASH, ascii, concat, equal, fromHex, importKey, isHex, isSignedBy, sha256, toHex, uint } from './bytes.js'
import { check } from './errors.js'

const HEADER_TAG = 'tessel/header\x02'
const CERTIFICATE_TAG = 'tessel/finality\x02'
const HEADER_BYTES = 246
const PAYLOAD_FIELD_BYTES = 72 // the hashes and lengths of the body and the diff
const CERTIFIED_BYTES = 96

export const isCount = value => Number.isSafeInteger(value) && value >= 0

const isBlock0 = ({ time, height = 0, stateRoot, ...unknown }) =>
  isCount(time) && isCount(height) && (stateRoot === undefined || isHex(stateRoot, 32)) && Object.keys(unknown).length === 0

function checkGenesis (genesis) {
  const { chainId, block0, sequencers, finalityKey } = genesis ?? {}
  const isSequencer = (s, i) => isCount(s?.fromHeight) && isHex(s.publicKey, 32) && (i === 0 || s.fromHeight > sequencers[i - 1].fromHeight)
  const valid = {
    chainId: isCount(chainId),
    block0: isBlock0(block0 ?? {}),
    sequencers: Array.isArray(sequencers) && sequencers.length > 0 && sequencers.every(isSequencer),
    finalityKey: isHex(finalityKey, 32)
  }
  for (const [field, isValid] of Object.entries(valid)) {
    if (!isValid) throw new TypeError(`genesis.${field} is missing, malformed or of a later version: pass the chain's genesis file, parsed`)
  }
}

async function hashOfBlock0 ({ chainId, block0, sequencers, finalityKey }) {
  const diffHash = await sha256()
  const body = concat(diffHash, uint(4, 0))
  const founders = await sha256(fromHex(sequencers[0].publicKey), fromHex(finalityKey))
  const height = uint(8, block0.height ?? 0) // and the weight
  return sha256(
    ascii(HEADER_TAG), uint(8, chainId), ZERO_HASH, height, founders, uint(8, block0.time), height,
    await sha256(body), uint(4, body.length), diffHash, uint(4, 0), block0.stateRoot ? fromHex(block0.stateRoot) : ZERO_HASH, ZERO_HASH
  )
}

export async function openChain (genesis) {
  checkGenesis(genesis)
  const firstHash = await hashOfBlock0(genesis)
  const network = concat(uint(8, genesis.chainId), firstHash)
  const finalityKey = await importKey(fromHex(genesis.finalityKey))
  const sequencers = await Promise.all(genesis.sequencers.map(async ({ fromHeight, publicKey }) =>
    ({ fromHeight, publicKey: publicKey.toLowerCase(), key: await importKey(fromHex(publicKey)) })))
  const sequencerAt = height => sequencers.findLast(s => s.fromHeight <= height)

  function readAfter (tag, bytes) {
    const r = new Reader(bytes)
    const expected = concat(ascii(tag), network)
    check(equal(r.bytes(expected.length), expected), "it is not signed for this chain (is the genesis this node's?)")
    return r
  }

  return {
    firstHash: toHex(firstHash),

    async verifyHeader (raw, signature) {
      check(raw.length === HEADER_BYTES, 'a header has the wrong length')
      const hash = await sha256(raw)
      // The first block follows from the genesis. It has no signature, and cannot name its own hash.
      const isFirst = equal(hash, firstHash)
      const r = isFirst ? new Reader(raw.subarray(HEADER_TAG.length + network.length)) : readAfter(HEADER_TAG, raw)
      const header = { hash: toHex(hash), height: r.number(), parent: r.hash(), time: r.number(), weight: r.bigint() }
      r.bytes(PAYLOAD_FIELD_BYTES)
      const signer = sequencerAt(header.height)
      check(isFirst || (signer && header.height > (genesis.block0.height ?? 0) && await isSignedBy(signer.key, hash, signature)), `block ${header.height} is not signed with the genesis's key for that height`)
      return { ...header, stateRoot: r.hash() }
    },

    async verifyCertificate (bytes) {
      const r = readAfter(CERTIFICATE_TAG, bytes)
      const block = { height: r.number(), hash: r.hash() }
      check(await isSignedBy(finalityKey, await sha256(bytes.subarray(0, CERTIFIED_BYTES)), r.rest), 'the certificate is not signed with the finality key')
      return block
    },

    isRetiredAt: height => sequencerAt(height).publicKey !== sequencers.at(-1).publicKey
  }
}
