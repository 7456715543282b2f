// One connection that we dialled: its streams, its hello and its requests.
// See docs/protocol/peers.md and sync.md.
import { randomBytes } from 'node:crypto'
import { EventEmitter, on } from 'node:events'
import { setTimeout as sleep } from 'node:timers/promises'
import { decodeAddress } from './address.js'
import { check } from './bytes.js'
import { verifyPayload } from './chain.js'
import { STREAMS, decodeFrames, encodeFrame, protocolOf } from './wire.js'

const PURPOSE_RANDOM = 1
const TIMEOUT_MS = 30_000
const RETRIES = 8
const RETRY_MS = 250

// A node announces a block before it can serve it, so a refusal may not last.
async function retried (ask) {
  for (let left = RETRIES; ; left--) {
    try {
      return await ask()
    } catch (error) {
      if (!error.refusal || left === 0) throw error
      await sleep(Math.min(Math.max(error.refusal.retryMs, RETRY_MS), TIMEOUT_MS))
    }
  }
}

// A Peer emits each message under its name, and as 'message'.
export class Peer extends EventEmitter {
  #streams = {}
  #lastId = 0n
  #ended = new AbortController()

  // Aborts, with the reason, when the connection ends.
  ended = this.#ended.signal

  constructor (genesis, address) {
    super()
    this.genesis = genesis
    this.address = address
    this.on('Ping', ping => this.send('Pong', { echo: ping.nonce }))
    this.on('Goodbye', goodbye => this.fail(new Error(`goodbye, for reason ${goodbye.reason}`)))
  }

  async open (connection) {
    this.connection = connection
    connection.addEventListener('close', () => this.fail(new Error('the connection closed')))
    await Promise.all(STREAMS.map(async streamName => { this.#streams[streamName] = await connection.newStream(protocolOf(streamName)) }))
  }

  async greet () {
    const network = this.genesis.block0.hash
    const nonce = randomBytes(8).readBigUInt64BE() | 1n
    // With no listen_port, the node neither dials us nor names us to others.
    this.send('Hello', { network, nonce, purpose: PURPOSE_RANDOM, timeMs: Date.now() })
    const hello = await this.next('Hello', hello => hello.echo === nonce)
    check(hello.network.equals(network), 'the peer is on another network')
    this.listens = hello.listenPort !== 0
    this.send('Pong', { echo: hello.nonce })
    // We hold nothing to serve. The node's own status says that it has admitted us.
    this.send('Status', {})
    await this.next('Status')
  }

  async read (streamName, stream) {
    try {
      for await (const [name, message] of decodeFrames(streamName, stream)) {
        this.emit(name, message)
        this.emit('message', name, message)
      }
    } catch (error) {
      this.fail(error)
    }
  }

  send (name, fields) { this.sendFrame(encodeFrame(name, fields)) }

  sendFrame ({ streamName, frame }) {
    if (!this.ended.aborted) this.#streams[streamName].send(frame)
  }

  // Waits for a message. Call it before yielding to the event loop, or the message may be missed.
  async next (name, matches = () => true) {
    return (await this.#first(name, (other, message) => other === name && matches(message)))[1]
  }

  async request (name, fields, answer) {
    const id = ++this.#lastId
    this.send(name, { ...fields, id })
    const [got, reply] = await this.#first(answer, (other, m) => m.id === id && [answer, 'Refusal'].includes(other))
    if (got === 'Refusal') throw Object.assign(new Error(`${name} was refused, for reason ${reply.why}`), { refusal: reply })
    return reply
  }

  async #first (what, matches) {
    const timeout = AbortSignal.timeout(TIMEOUT_MS)
    try {
      for await (const event of on(this, 'message', { signal: AbortSignal.any([this.ended, timeout]) })) {
        if (matches(...event)) return event
      }
    } catch (error) {
      throw timeout.aborted ? new Error(`no ${what} came`) : error.cause ?? error
    }
  }

  async addresses () {
    this.send('GetAddresses', {})
    return (await this.next('Addresses')).list.map(decodeAddress)
  }

  // The headers are signed, but may be fewer than asked for, or of another branch.
  async headers (tip, first, count) {
    const { headers } = await retried(() => this.request('GetHeaders', { tip, first, count }, 'Headers'))
    return headers.map(signed => this.genesis.verifyHeader(signed))
  }

  async block (header) {
    const wants = [{ height: header.height, hash: header.hash, body: true, diff: true }]
    const { bodies, diffs } = await retried(() => this.request('GetPayloads', { wants, insist: true }, 'Payloads'))
    check(bodies.length === 1 && diffs.length === 1, 'the answer is not what was asked for')
    return verifyPayload(header, bodies[0], diffs[0])
  }

  async leave () {
    if (this.ended.aborted) return
    this.send('Goodbye', {})
    this.#ended.abort(new Error('we left'))
    await this.#streams.control.close()
  }

  fail (error) {
    this.#ended.abort(error)
    this.connection?.abort(error)
  }
}
