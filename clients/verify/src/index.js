// index.d.ts documents what this exports.
import { fromHex, isHex, toHex } from './bytes.js'
import { beats, isCount, openChain } from './chain.js'
import { NodeError, TooOldError, UnverifiedError, check } from './errors.js'
import { checkProof } from './proof.js'
import { call } from './rpc.js'

export { NodeError, TooOldError, UnverifiedError } from './errors.js'

const MAX_AGE_MS = { latest: 60_000, finalized: 86_400_000 }
const TIMEOUT_MS = 30_000
// The most headers that are fetched to link a certificate to an older block. Beyond that, reading again is cheaper.
const MAX_LINKS = 64
// A node that may only be behind is asked again.
const NOT_YET = -32002
const MAX_TRIES = 10
const TRY_PAUSE_MS = 100
// How often the rules record is asked for while answers verify.
const RULES_INTERVAL_MS = 10_000

export async function createVerifier ({ genesis, record, url, checkpoint, fetch }) {
  if (!globalThis.crypto?.subtle) throw new Error('WebCrypto is missing: serve the page over HTTPS, or from localhost')
  if (!url) throw new TypeError("url must be a node's JSON-RPC")
  if (checkpoint !== undefined && !isHex(checkpoint, 32)) throw new TypeError("checkpoint must be a block's hash")
  let chain = await openChain(genesis)
  if (record && genesis.rules) chain = await chain.under(record)
  let askedAt = -Infinity

  // A node can always withhold its record, so no failure to get that ends a read.
  async function askForRules (connection) {
    try {
      const answer = await call(connection, 'tessel_getRules')
      const next = answer && await chain.under(answer)
      if (next?.id && beats(next.id, chain.id)) chain = next
      askedAt = performance.now()
    } catch (error) {
      if (!(error instanceof NodeError || error instanceof UnverifiedError)) throw error
    }
  }

  // Reads under the best record, and reads again if the answer fails and the node has a better one.
  async function underRules (connection, readUnder) {
    if (!genesis.rules) return readUnder(chain)
    if (performance.now() - askedAt > RULES_INTERVAL_MS) await askForRules(connection)
    const used = chain
    try {
      return await readUnder(used)
    } catch (error) {
      if (error instanceof UnverifiedError) await askForRules(connection)
      if (chain === used) throw error
      return readUnder(chain)
    }
  }

  async function read (fetchVerified, { block = 'latest', maxAgeMs, signal } = {}) {
    if (!(isCount(block) || isHex(block, 32) || Object.hasOwn(MAX_AGE_MS, block))) throw new TypeError('block must be a height, a hash, "latest" or "finalized"')
    maxAgeMs ??= MAX_AGE_MS[block] ?? Infinity
    if (!(maxAgeMs >= 0)) throw new TypeError('maxAgeMs must be a number of milliseconds')
    const connection = { url, fetch, signal, deadline: signal ?? AbortSignal.timeout(TIMEOUT_MS) }
    // Finality may pass a rotation between the read and the check of its key.
    const result = await underRules(connection, chain => untilThere(() => {
      const node = new UntrustedNode(chain, connection, checkpoint?.toLowerCase())
      return block === 'finalized' ? node.onceFinal(() => fetchVerified(node, block)) : fetchVerified(node, block)
    }, error => error instanceof RetiredError))
    const ageMs = Date.now() - result.header.time
    if (ageMs > maxAgeMs) throw new TooOldError(`block ${result.header.height} is ${ageMs} ms old by this machine's clock`)
    // A block from a signer whose clock was ahead could otherwise be replayed until its date.
    if (-ageMs > maxAgeMs) throw new TooOldError(`block ${result.header.height} is dated ${-ageMs} ms ahead of this machine's clock, so its age is unknown`)
    return result
  }

  return {
    get record () { return chain.record },
    get: (keys, options) => read((node, block) => node.values(parseKeys(keys), block), options),
    header: async options => (await read(async (node, block) => ({ header: await node.header(block) }), options)).header
  }
}

function parseKeys (keys) {
  if (!Array.isArray(keys) || !keys.every(key => key instanceof Uint8Array || isHex(key))) throw new TypeError('keys must be a list, each in 0x hex or a Uint8Array')
  return keys.map(key => isHex(key) ? fromHex(key) : Uint8Array.from(key))
}

const isNotYet = error => error?.code === NOT_YET

class UncertifiedError extends UnverifiedError {}
class RetiredError extends UnverifiedError {}

// Repeats a call for about a second. A node may be a little behind its own certificate, and through a balancer each call of a read may reach another node.
async function untilThere (ask, mayPass) {
  for (let tries = 1; ; tries++) {
    try {
      return await ask()
    } catch (error) {
      if (!mayPass(error) || tries === MAX_TRIES) throw error
    }
    await new Promise(resolve => setTimeout(resolve, TRY_PAUSE_MS))
  }
}

// Each method returns only what follows from the chain's keys.
class UntrustedNode {
  constructor (chain, connection, checkpoint) {
    this.chain = chain
    this.checkpoint = checkpoint
    this.call = (method, params) => call(connection, method, params)
  }

  async header (block) {
    const answer = await this.call('tessel_getHeader', { block })
    const header = await this.chain.verifyHeader(fromHex(answer?.raw), fromHex(answer?.signature))
    await this.checkAskedFor(header, block)
    return header
  }

  // Whoever holds a retired key can still sign anything at the heights that were its own.
  async checkAskedFor ({ height, hash }, block) {
    if (isHex(block)) return check(hash === block.toLowerCase(), `it has block ${hash}, and not ${block}`)
    check(!isCount(block) || height === block, `it has block ${height}, and not ${block}`)
    if (hash === this.chain.firstHash) {
      if (isCount(block) || (block === 'finalized' && hash === this.checkpoint)) return
      // Anyone can answer for the first block, however far the chain has come.
      throw new NodeError(`the node answers for block ${height}, which nobody signed; if the chain has no other yet, ask for that block by its height`, { code: NOT_YET })
    }
    if (this.chain.hasLastKeyAt(height)) return
    check(this.chain.record, `block ${height} is signed with a key that the genesis retires; ask by hash, or use the genesis from before that rotation`)
    const answer = await this.call('tessel_getCertificate')
    if (answer) await this.chain.verifyCertificate(fromHex(answer.certificate))
    check(!this.chain.isRetiredAt(height, block === 'finalized'), `block ${height} is signed with a key that the rules record retires; ask by hash`, RetiredError)
  }

  async values (keys, block) {
    const answer = await this.call('tessel_getState', { keys: keys.map(toHex), block, proof: true })
    check([answer?.values, answer?.proofs ?? []].every(list => Array.isArray(list) && list.length === keys.length) && isHex(answer.hash, 32), 'it lacks a value, a proof or its block')
    const header = await untilThere(() => this.header(answer.hash), isNotYet)
    await this.checkAskedFor(header, block)
    const { values, proofs } = answer
    await Promise.all(keys.map(async (key, i) => checkProof(header.stateRoot, key, values[i] === null ? null : fromHex(values[i]), fromHex(proofs[i]))))
    return { header, values: values.map(value => value?.toLowerCase() ?? null) }
  }

  // It reads before it asks for the certificate. A node keeps no state below finality, so in the other order a fast chain would always be ahead.
  onceFinal (read) {
    return untilThere(async () => {
      const result = await read()
      if (result.header.hash !== this.checkpoint) await this.checkCertified(result.header)
      return result
    }, isNotYet)
  }

  async certifiedFrom (height) {
    const answer = await this.call('tessel_getCertificate')
    check(answer, `it calls block ${height} final, and has no certificate`, UncertifiedError)
    const final = await this.chain.verifyCertificate(fromHex(answer.certificate))
    check(final.height >= height, `it calls block ${height} final, which does not follow from its certificate`, UncertifiedError)
    return final
  }

  async checkCertified ({ height, hash }) {
    let final = await untilThere(() => this.certifiedFrom(height), error => error instanceof UncertifiedError)
    if (final.height > height + MAX_LINKS) throw new NodeError(`the node's finalized block, ${height}, is far behind its certificate`, { code: NOT_YET })
    while (final.height > height) final = { height: final.height - 1, hash: (await this.header(final.hash)).parent }
    check(final.hash === hash && final.height === height, `it calls block ${height} final, which does not follow from its certificate`)
  }
}
