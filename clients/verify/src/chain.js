// The genesis, and what its keys sign: "The chain" in docs/protocol/README.md.
import { Reader, ZERO_HASH, ascii, concat, equal, fromHex, importKey, isHex, isSignedBy, sha256, toHex, uint } from './bytes.js'
import { check } from './errors.js'

const HEADER_TAG = 'tessel/header\x02'
const CERTIFICATE_TAG = 'tessel/finality\x02'
const RECORD_TAG = 'tessel/rules\x01'
const MAX_RECORD_SEQUENCERS = 255
const HEADER_BYTES = 246
const PAYLOAD_FIELD_BYTES = 72 // the hashes and lengths of the body and the diff
const CERTIFIED_BYTES = 96

export const isCount = value => Number.isSafeInteger(value) && value >= 0

const isBlock0 = ({ time, height = 0, stateRoot, ...unknown }) =>
  isCount(time) && isCount(height) && (stateRoot === undefined || isHex(stateRoot, 32)) && Object.keys(unknown).length === 0

const isSequencer = (s, i, list) => isCount(s?.fromHeight) && isHex(s.publicKey, 32) && (i === 0 || s.fromHeight > list[i - 1].fromHeight)
const isSequencers = list => Array.isArray(list) && list.length > 0 && list.every(isSequencer)
const isRules = ({ keys, threshold }) => Array.isArray(keys) && keys.every(key => isHex(key, 32)) && isCount(threshold) && threshold > 0

function checkGenesis (genesis) {
  const { chainId, block0, sequencers, finalityKey, rules } = genesis ?? {}
  const valid = {
    chainId: isCount(chainId),
    block0: isBlock0(block0 ?? {}),
    sequencers: isSequencers(sequencers),
    rules: !rules || isRules(rules),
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
  const chain = await withKeys(genesis, await hashOfBlock0(genesis))
  return genesis.rules?.record ? chain.under(genesis.rules.record) : chain
}

// The highest number wins, and then the lower hash.
export const beats = (id, other) => !other || id.number > other.number || (id.number === other.number && id.hash < other.hash)

// The chain under a verified rules record and its id, or else under the genesis's own keys.
async function withKeys (genesis, firstHash, record, id) {
  const network = concat(uint(8, genesis.chainId), firstHash)
  const finalityHex = (record ?? genesis).finalityKey.toLowerCase()
  const finalityKey = await importKey(fromHex(finalityHex))
  const sequencers = await Promise.all((record ?? genesis).sequencers.map(async ({ fromHeight, publicKey }) =>
    ({ fromHeight, publicKey: publicKey.toLowerCase(), key: await importKey(fromHex(publicKey)) })))
  const sequencerAt = height => sequencers.findLast(s => s.fromHeight <= height)

  function readAfter (tag, bytes) {
    const r = new Reader(bytes)
    const expected = concat(ascii(tag), network)
    check(equal(r.bytes(expected.length), expected), "it is not signed for this chain (is the genesis this node's?)")
    return r
  }

  let final = 0 // the height of the highest certificate that has been verified

  return {
    firstHash: toHex(firstHash),
    record,
    id,

    // The chain under a rules record, or this one if that is no better.
    async under (next) {
      const { number, finalHeight, finalityKey, sequencers: list, signatures, certificate } = next ?? {}
      check(isCount(number) && number > 0 && isCount(finalHeight) && isHex(finalityKey, 32) && isSequencers(list) && list.length <= MAX_RECORD_SEQUENCERS && Array.isArray(signatures), 'the rules record is malformed')
      const entries = list.flatMap(s => [uint(8, s.fromHeight), fromHex(s.publicKey)])
      const hash = await sha256(ascii(RECORD_TAG), network, uint(8, number), uint(8, finalHeight), fromHex(finalityKey), uint(1, list.length), ...entries)
      const nextId = { number, hash: toHex(hash) }
      if (!beats(nextId, id)) return this
      check(list[0].publicKey.toLowerCase() === sequencers[0].publicKey && list[0].fromHeight <= (genesis.block0.height ?? 0) + 1, 'the rules record does not begin with the founding key')
      let signed = 0
      for (const key of new Set(genesis.rules.keys.map(key => key.toLowerCase()))) {
        const signature = signatures.find(s => isHex(s?.publicKey) && s.publicKey.toLowerCase() === key)?.signature
        if (isHex(signature, 64) && await isSignedBy(await importKey(fromHex(key)), hash, fromHex(signature))) signed++
      }
      check(signed >= genesis.rules.threshold, "the rules record is not signed by enough of the genesis's rules keys, for this chain")
      const chain = await withKeys(genesis, firstHash, next, nextId)
      if (finalityKey.toLowerCase() === finalityHex) chain.noteFinal(final)
      if (certificate) await chain.verifyCertificate(fromHex(certificate))
      else check(finalityKey.toLowerCase() === genesis.finalityKey.toLowerCase(), 'the rules record has a new finality key, and no certificate of it')
      return chain
    },

    noteFinal (height) { final = Math.max(final, height) },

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
      this.noteFinal(block.height)
      return block
    },

    hasLastKeyAt: height => sequencerAt(height).publicKey === sequencers.at(-1).publicKey,

    // Under a record, a key is retired once finality has passed its last height. A certificate vouches for the last final block itself.
    // A file with no record retires all its keys but the last, and no record makes those good again.
    isRetiredAt (height, isCertified) {
      const certified = Math.max(final, record.finalHeight)
      const top = genesis.rules.record ? certified : Math.max(certified, genesis.finalHeight ?? 0, genesis.sequencers.at(-1).fromHeight - 1)
      return height <= top && !(isCertified && height === certified) && sequencerAt(height).publicKey !== sequencerAt(top + 1).publicKey
    }
  }
}
