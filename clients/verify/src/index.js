// index.d.ts documents what this exports.
import { fromHex, isHex, toHex } from './bytes.js'
import { isCount, openChain } from './chain.js'
import { NodeError, TooOldError, check } from './errors.js'
import { checkProof } from './proof.js'
import { call } from './rpc.js'

export { NodeError, TooOldError, UnverifiedError } from './errors.js'

const MAX_AGE_MS = { latest: 60_000, finalized: 86_400_000 }
const TIMEOUT_MS = 30_000
// The most headers that are fetched to link a certificate to an older block. Beyond that, reading again is cheaper.
const MAX_LINKS = 64
// A node that has yet to apply its certificate's block answers NOT_YET, and is asked again.
const NOT_YET = -32002
const FINALITY_TRIES = 10
const FINALITY_PAUSE_MS = 100

export async function createVerifier ({ genesis, url, checkpoint, fetch }) {
  if (!globalThis.crypto?.subtle) throw new Error('WebCrypto is missing: serve the page over HTTPS, or from localhost')
  if (!url) throw new TypeError("url must be a node's JSON-RPC")
  if (checkpoint !== undefined && !isHex(checkpoint, 32)) throw new TypeError("checkpoint must be a block's hash")
  const chain = await openChain(genesis)

  async function read (fetchVerified, { block = 'latest', maxAgeMs, signal = AbortSignal.timeout(TIMEOUT_MS) } = {}) {
    if (!(isCount(block) || isHex(block, 32) || Object.hasOwn(MAX_AGE_MS, block))) throw new TypeError('block must be a height, a hash, "latest" or "finalized"')
    maxAgeMs ??= MAX_AGE_MS[block] ?? Infinity
    if (!(maxAgeMs >= 0)) throw new TypeError('maxAgeMs must be a number of milliseconds')
    const node = new UntrustedNode(chain, { url, fetch, signal })
    const result = await (block === 'finalized' ? node.onceFinal(() => fetchVerified(node, block), checkpoint?.toLowerCase()) : fetchVerified(node, block))
    const ageMs = Date.now() - result.header.time
    if (ageMs > maxAgeMs) throw new TooOldError(`block ${result.header.height} is ${ageMs} ms old by this machine's clock`)
    return result
  }

  return {
    get: (keys, options) => read((node, block) => node.values(parseKeys(keys), block), options),
    header: async options => (await read(async (node, block) => ({ header: await node.header(block) }), options)).header
  }
}

function parseKeys (keys) {
  if (!Array.isArray(keys) || !keys.every(key => key instanceof Uint8Array || isHex(key))) throw new TypeError('keys must be a list, each in 0x hex or a Uint8Array')
  return keys.map(key => isHex(key) ? fromHex(key) : Uint8Array.from(key))
}

// Each method returns only what follows from the chain's keys.
class UntrustedNode {
  constructor (chain, connection) {
    this.chain = chain
    this.call = (method, params) => call(connection, method, params)
  }

  async header (block) {
    const answer = await this.call('tessel_getHeader', { block })
    const header = await this.chain.verifyHeader(fromHex(answer?.raw), fromHex(answer?.signature))
    this.checkAskedFor(header, block)
    return header
  }

  // Whoever holds a retired key can still sign anything at the heights that were its own.
  checkAskedFor ({ height, hash }, block) {
    if (isHex(block)) return check(hash === block.toLowerCase(), `it has block ${hash}, and not ${block}`)
    check(!isCount(block) || height === block, `it has block ${height}, and not ${block}`)
    check(!this.chain.isRetiredAt(height), `block ${height} is signed with a key that the genesis retires; ask by hash, or use the genesis from before that rotation`)
  }

  async values (keys, block) {
    const answer = await this.call('tessel_getState', { keys: keys.map(toHex), block, proof: true })
    check([answer?.values, answer?.proofs ?? []].every(list => Array.isArray(list) && list.length === keys.length) && isHex(answer.hash, 32), 'it lacks a value, a proof or its block')
    const header = await this.header(answer.hash)
    this.checkAskedFor(header, block)
    const { values, proofs } = answer
    await Promise.all(keys.map(async (key, i) => checkProof(header.stateRoot, key, values[i] === null ? null : fromHex(values[i]), fromHex(proofs[i]))))
    return { header, values: values.map(value => value?.toLowerCase() ?? null) }
  }

  // It reads before it asks for the certificate. A node keeps no state below finality, so in the other order a fast chain would always be ahead.
  async onceFinal (read, checkpoint) {
    for (let tries = 1; ; tries++) {
      try {
        const result = await read()
        if (result.header.hash !== checkpoint) await this.checkCertified(result.header)
        return result
      } catch (error) {
        if (error?.code !== NOT_YET || tries === FINALITY_TRIES) throw error
      }
      await new Promise(resolve => setTimeout(resolve, FINALITY_PAUSE_MS))
    }
  }

  async checkCertified ({ height, hash }) {
    const answer = await this.call('tessel_getCertificate')
    check(answer, `it calls block ${height} final, and has no certificate`)
    let final = await this.chain.verifyCertificate(fromHex(answer.certificate))
    if (final.height > height + MAX_LINKS) throw new NodeError(`the node's finalized block, ${height}, is far behind its certificate`, { code: NOT_YET })
    while (final.height > height) final = { height: final.height - 1, hash: (await this.header(final.hash)).parent }
    check(final.hash === hash && final.height === height, `it calls block ${height} final, which does not follow from its certificate`)
  }
}
