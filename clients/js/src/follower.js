// Follows the best chain of signed headers that links back to the first block.
// It keeps them all in memory, and does not wait for their blocks to prove valid.
import { EventEmitter } from 'node:events'
import { check, toHex } from './bytes.js'
import { beats, verifyLink } from './chain.js'

const ASK_AGAIN_MS = 500
// For so long after a rules record, a peer's news may still be under the former keys.
const SETTLE_MS = 10_000

// Asks for the headers from a height to just below a tip. An answer may be short, and
// short again at each try, so this goes on from where each one ends.
async function headersBelow (peer, tip, first) {
  const headers = []
  while (first < tip.height) {
    const some = await peer.headers(tip, first, Number(tip.height - first))
    if (some[0]?.height !== first || (headers.length > 0 && !some[0].parent.equals(headers.at(-1).hash))) return []
    headers.push(...some)
    first += BigInt(some.length)
  }
  return headers
}

// A Follower emits 'head' and 'final' when those move.
export class Follower extends EventEmitter {
  #linked = new Map()
  #changedAt = -Infinity

  constructor (genesis) {
    super()
    this.genesis = genesis
    this.head = this.final = genesis.block0
    this.#linked.set(toHex(this.head.hash), this.head)
  }

  header (hash) { return this.#linked.get(toHex(hash)) }

  // The headers from above the first block up to the tip.
  chain (tip = this.head) {
    const headers = []
    for (let h = tip; h.height > this.genesis.block0.height; h = this.header(h.parent)) headers.push(h)
    return headers.reverse()
  }

  // A peer whose news does not check out is dropped. One that refuses may have announced
  // a header before it had the ancestors, and will not announce it again, so it is asked later.
  watch (peer) {
    let turn = Promise.resolve()
    let again
    const hear = (signed, certificate) => {
      turn = turn.then(async () => {
        if (certificate?.length) this.#finalize(this.genesis.verifyCertificate(certificate))
        // A moved chain's first block is sent as any checkpoint is, though nobody signs it.
        if (signed?.length && !signed.subarray(0, 246).equals(this.genesis.block0.raw)) await this.#link(peer, this.genesis.verifyHeader(signed))
      }).catch(error => {
        if (!error.refusal) return Date.now() < this.#changedAt + SETTLE_MS || peer.fail(error)
        clearTimeout(again)
        again = setTimeout(() => peer.ended?.aborted || hear(signed, null), ASK_AGAIN_MS)
      })
    }
    peer.on('Rules', m => {
      this.#takeRecord(m.record)
      peer.send('RulesSeen', { keys: m.keys })
    })
    peer.on('Announce', m => hear(m.header, null))
    peer.on('Finality', m => hear(null, m.certificate))
    peer.on('Status', m => hear(m.best, m.certificate))
  }

  // Forgets the headers of other keys, final or not, and what a replaced finality key has certified. Peers then supply what is missing.
  #takeRecord (bytes) {
    const { genesis } = this
    const formerKey = genesis.finalityKey
    let final
    try {
      final = genesis.takeRecord(bytes)
    } catch {
      return // a record is never its sender's fault
    }
    this.#changedAt = Date.now()
    for (const [key, header] of this.#linked) {
      if (header !== genesis.block0 && !(this.header(header.parent) && this.#hasItsKey(header))) this.#linked.delete(key)
    }
    if (!formerKey.equals(genesis.finalityKey)) this.emit('final', this.final = final ?? genesis.block0)
    const former = this.head
    this.head = this.#bestAllowed() ?? genesis.block0
    if (this.head !== former) this.emit('head', this.head)
  }

  #hasItsKey (header) { return header.signer.equals(this.genesis.keyAt(header.height)) }

  // Walks down from the tip, with requests of growing size, until it meets a header that we have.
  async #link (peer, tip) {
    const missing = [tip]
    for (let count = 16; !this.header(missing.at(-1).parent); count = Math.min(2 * count, 2048)) {
      const lowest = missing.at(-1)
      const floor = this.genesis.block0.height
      const first = lowest.height - floor > count ? lowest.height - BigInt(count) : floor + 1n
      const below = await headersBelow(peer, lowest, first)
      // An answer from another branch is no fault. The next announcement tries again.
      if (!below.at(-1)?.hash.equals(lowest.parent)) return
      missing.push(...below.reverse())
    }
    for (const header of missing.reverse()) {
      const parent = this.header(header.parent)
      check(parent, 'the headers do not link')
      check(this.#hasItsKey(header), 'a rules record has voided the header meanwhile')
      verifyLink(parent, header)
      this.#linked.set(toHex(header.hash), header)
    }
    this.#consider(tip)
  }

  #finalize (final) {
    if (final.height <= this.final.height) return
    this.final = final
    const best = !this.#containsFinal(this.head) && this.#bestAllowed()
    if (best) this.#consider(best)
    this.emit('final', final)
  }

  // Finds the best header that has the final one on its chain. One pass does, as parents were linked first.
  #bestAllowed () {
    const allowed = new Set()
    let best
    for (const [key, header] of this.#linked) {
      if (!header.hash.equals(this.final.hash) && !allowed.has(toHex(header.parent))) continue
      allowed.add(key)
      if (!best || beats(header, best)) best = header
    }
    return best
  }

  #consider (tip) {
    if (!this.#containsFinal(tip)) return
    if (this.#containsFinal(this.head) && !beats(tip, this.head)) return
    this.head = tip
    this.emit('head', tip)
  }

  #containsFinal (header) {
    while (header.height > this.final.height) header = this.header(header.parent)
    return header.hash.equals(this.final.hash)
  }
}
