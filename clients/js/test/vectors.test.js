// The client against docs/protocol/vectors.json, and against blocks that break each rule.
import assert from 'node:assert/strict'
import { createPrivateKey, sign } from 'node:crypto'
import { EventEmitter } from 'node:events'
import { readFileSync } from 'node:fs'
import { test } from 'node:test'
import { setImmediate as settled } from 'node:timers/promises'
import { openChain } from '../../verify/src/chain.js'
import { ZERO_HASH, fromHex, sha256, toHex, uint } from '../src/bytes.js'
import { Genesis, verifyLink, verifyPayload } from '../src/chain.js'
import { Follower } from '../src/follower.js'
import { join, pack, rootOf, verifyChunk } from '../src/segments.js'
import { State } from '../src/state.js'
import { decodeFrames, encodeFrame } from '../src/wire.js'
import { assertEveryByteCounts, flipped } from './tamper.js'

const vectors = JSON.parse(readFileSync(new URL('../../../docs/protocol/vectors.json', import.meta.url)))
const genesis = new Genesis(vectors.genesis)
const [raw, signature, body, diff] = ['raw', 'signature', 'body', 'diff'].map(name => fromHex(vectors.block1[name]))
const signed = Buffer.concat([raw, signature])
const header = genesis.verifyHeader(signed)

function signHash (seed, bytes) {
  const pkcs8 = Buffer.concat([fromHex('302e020100300506032b657004220420'), fromHex(seed)])
  return Buffer.concat([bytes, sign(null, sha256(bytes), createPrivateKey({ key: pkcs8, format: 'der', type: 'pkcs8' }))])
}

// Block 1's header with some fields changed, and signed again.
function resigned (changes, seed = vectors.sequencerSeed) {
  const h = { ...header, ...changes }
  return signHash(seed, Buffer.concat([
    raw.subarray(0, 14), uint(8, h.chainId), h.genesisHash, uint(8, h.height), h.parent, uint(8, h.time), uint(8, h.weight),
    h.bodyHash, uint(4, h.bodyLength), h.diffHash, uint(4, h.diffLength), h.stateRoot, h.attempt, uint(2, h.segments), h.challenge
  ]))
}

test('block 0 follows from the genesis', () => {
  assert.equal(toHex(genesis.block0.raw), vectors.block0.raw)
  assert.equal(toHex(genesis.block0.hash), vectors.block0.hash)
})

test('a genesis without the time of its first block is refused by both clients', async () => {
  for (const block0 of [undefined, {}, { time: null }, { time: '5' }]) {
    assert.throws(() => new Genesis({ ...vectors.genesis, block0 }), /block0/)
    await assert.rejects(openChain({ ...vectors.genesis, block0 }), /block0/)
  }
})

test('a moved chain begins at its first block', async () => {
  const { genesis: file, hash, nextHeader } = vectors.moved
  const next = fromHex(nextHeader)
  const moved = new Genesis(file)
  assert.equal(toHex(moved.block0.hash), hash)
  verifyLink(moved.block0, moved.verifyHeader(next))

  const verify = async genesis => (await openChain(genesis)).verifyHeader(next.subarray(0, 246), next.subarray(246))
  assert.equal((await verify(file)).parent, hash)
  await assert.rejects(verify({ ...file, block0: { ...file.block0, height: 1 } }), /not signed for this chain/)
  await assert.rejects(verify({ ...file, block0: { ...file.block0, more: 1 } }), /later version/)
})

test('block 1 has the published hash, contents and roots', () => {
  const block = verifyPayload(header, body, diff)
  assert.equal(toHex(header.hash), vectors.block1.hash)
  assert.deepEqual(resigned({}), signed)
  assert.deepEqual(block.transactions.map(String), ['hello', 'world'])
  assert.deepEqual(block.writes.map(w => `${w.key}=${w.value}`), ['key0=value0', 'key1=value1', 'key2=null'])
  assert.equal(toHex(new State().apply(block).root), vectors.block1.stateRoot)
})

test('the published chunks are those of their segments, which make block 1', () => {
  const contents = vectors.segments.map(published => {
    const content = { writes: fromHex(published.writes), transactions: fromHex(published.transactions) }
    for (const [stripe, encoded] of Object.entries(published.chunks)) {
      const chunk = verifyChunk(genesis, fromHex(encoded))
      assert.deepEqual([chunk.attempt, chunk.index, chunk.stripe], [header.attempt, published.index, Number(stripe)])
      assert.deepEqual(chunk.root, rootOf(pack(content)))
    }
    return content
  })
  assert.deepEqual(join(contents), { body, diff })
  assertEveryByteCounts(fromHex(vectors.segments[0].chunks[45]), bytes => verifyChunk(genesis, bytes))
})

test('1,000 keys have the root in state.md', () => {
  const writes = Array.from({ length: 1000 }, (_, i) => ({ key: Buffer.from(`key${i}`), value: Buffer.from(`value${i}`) }))
  assert.equal(toHex(new State().after(writes).root), '0x7977fcfa44d7891d503c4f164829836787905340e6b4ee01473f6a10afff0ecc')
})

test('the certificate names block 1', () => {
  assert.deepEqual(genesis.verifyCertificate(fromHex(vectors.certificate)), { height: 1n, hash: header.hash })
})

test('frames encode to the published bytes, and decode from them', async () => {
  for (const [vector, name, fields] of [
    ['hello', 'Hello', { network: genesis.block0.hash, nonce: 300n }],
    ['announce', 'Announce', { header: signed }],
    ['chunk', 'Chunk', { chunk: fromHex(vectors.segments[0].chunks[1]) }],
    ['pull', 'Pull', { attempt: header.attempt, index: 1, stripes: 1n << 1n | 1n << 45n, count: 1 }],
    ['getPayloads', 'GetPayloads', { id: 1n, wants: [{ height: 1n, hash: header.hash, body: true, diff: true }] }],
    ['payloads', 'Payloads', { id: 1n, bodies: [body], diffs: [diff] }]
  ]) {
    const { streamName, frame } = encodeFrame(name, fields)
    assert.equal(toHex(frame), vectors.frames[vector])
    const unknownKind = fromHex('037f0801')
    const { value: [gotName, got] } = await decodeFrames(streamName, (async function * () { yield * [unknownKind, frame] })()).next()
    assert.deepEqual([gotName, got], [name, { ...got, ...fields }])
  }
})

test('a change to any byte of a header, certificate, body or diff is caught', () => {
  assertEveryByteCounts(signed, bytes => genesis.verifyHeader(bytes))
  assertEveryByteCounts(fromHex(vectors.certificate), bytes => genesis.verifyCertificate(bytes))
  assertEveryByteCounts(body, bytes => verifyPayload(header, bytes, diff))
  assertEveryByteCounts(diff, bytes => verifyPayload(header, body, bytes))
})

test('a block that is signed but breaks a rule is refused', () => {
  const bodyOf = (diff, count, rest = '') => Buffer.concat([sha256(diff), uint(4, count), fromHex(rest)])
  const twice = Buffer.concat([diff, diff])
  const cut = diff.subarray(0, -1)
  const keyless = fromHex('000000000001ff')
  for (const [problem, body, payloadDiff, changes] of [
    [/number of writes/, bodyOf(diff, 2), diff],
    [/another diff/, bodyOf(twice, 3), diff],
    [/twice/, bodyOf(twice, 6), twice],
    [/past the end/, bodyOf(cut, 3), cut],
    [/past the end/, bodyOf(diff, 3, '00000002ff'), diff],
    [/illegal length/, bodyOf(keyless, 1), keyless],
    [/too large/, bodyOf(diff, 3, '00100000' + '00'.repeat(1 << 20)), diff],
    [/wrong length/, bodyOf(diff, 3), diff, { bodyLength: 1 }],
    [/state root/, bodyOf(diff, 3), diff, { stateRoot: ZERO_HASH }],
    [/another chain/, bodyOf(diff, 3), diff, { chainId: 8 }],
    [/another launch/, bodyOf(diff, 3), diff, { genesisHash: ZERO_HASH }]
  ]) {
    const bytes = resigned({
      bodyHash: sha256(body), bodyLength: body.length, diffHash: sha256(payloadDiff), diffLength: payloadDiff.length, ...changes
    })
    assert.throws(() => new State().apply(verifyPayload(genesis.verifyHeader(bytes), body, payloadDiff)), problem)
  }
})

// Tells a new follower some messages, as a peer would.
async function follow (...messages) {
  const follower = new Follower(genesis)
  const peer = Object.assign(new EventEmitter(), { fail: error => { peer.error = error } })
  follower.watch(peer)
  for (const message of messages) peer.emit(...message)
  await settled()
  return { head: follower.head.hash, problem: peer.error?.message }
}

const announce = header => ['Announce', { header }]

test('a header that is forged or does not fit its parent never becomes the head', async () => {
  const child = { height: 2n, weight: 2n, parent: header.hash }
  assert.notDeepEqual((await follow(announce(signed), announce(resigned(child)))).head, header.hash)
  for (const [problem, bytes] of [
    [/signature/, flipped(resigned(child), 280)],
    [/signature/, resigned(child, vectors.finalitySeed)],
    [/height/, resigned({ ...child, height: 3n })],
    [/weight/, resigned({ ...child, weight: 1n })]
  ]) {
    const result = await follow(announce(signed), announce(bytes))
    assert.deepEqual(result.head, header.hash)
    assert.match(result.problem, problem)
  }
})

test('the heavier branch wins, unless a certificate excludes it', async () => {
  const rival = resigned({ weight: 5n })
  const finality = ['Finality', { certificate: fromHex(vectors.certificate) }]
  assert.deepEqual((await follow(announce(rival), announce(signed))).head, sha256(rival.subarray(0, 246)))
  assert.deepEqual((await follow(announce(rival), announce(signed), finality)).head, header.hash)
  assert.deepEqual((await follow(announce(signed), finality, announce(rival))).head, header.hash)
})

// Signed headers above a parent, each heavier by a step.
const branch = (parent, count, step) => Array.from({ length: count }, () => {
  const bytes = resigned({ height: parent.height + 1n, weight: parent.weight + step, parent: parent.hash })
  parent = genesis.verifyHeader(bytes)
  return bytes
})

test('a certificate that rules out a long branch costs a few steps for each header, and moves the head once', async () => {
  const length = 300
  const lost = branch(genesis.block0, length, 5n)
  const kept = [signed, ...branch(header, 10, 1n)]
  const follower = new Follower(genesis)
  const peer = Object.assign(new EventEmitter(), { fail: assert.ifError })
  follower.watch(peer)
  for (const bytes of [...lost, ...kept]) peer.emit(...announce(bytes))
  await settled()
  assert.equal(follower.head.height, BigInt(length))

  let steps = 0
  const heads = []
  follower.header = hash => { steps++; return Follower.prototype.header.call(follower, hash) }
  follower.on('head', head => heads.push(head.hash))
  peer.emit('Finality', { certificate: fromHex(vectors.certificate) })
  await settled()
  assert.ok(steps < 4 * length, `it took ${steps} steps`)
  assert.deepEqual(heads, [genesis.verifyHeader(kept.at(-1)).hash])
})

test('a chain is linked though the peer gives fewer headers than it was asked for', async () => {
  const chain = [header, ...branch(header, 60, 1n).map(bytes => genesis.verifyHeader(bytes))]
  const tip = chain.at(-1)
  const follower = new Follower(genesis)
  const headers = async (_, first, count) => chain.slice(Number(first) - 1).slice(0, Math.min(count, 7))
  const peer = Object.assign(new EventEmitter(), { fail: assert.ifError, headers })
  follower.watch(peer)
  peer.emit(...announce(Buffer.concat([tip.raw, tip.signature])))
  await settled()
  assert.equal(follower.head.height, tip.height)
})

test('a peer that refuses the ancestors of its header is kept, and asked again with no further news', async () => {
  const chain = [header, ...branch(header, 2, 1n).map(bytes => genesis.verifyHeader(bytes))]
  const tip = chain.at(-1)
  const follower = new Follower(genesis)
  let refusals = 2
  const headers = async (_, first, count) => {
    if (refusals-- > 0) throw Object.assign(new Error('refused'), { refusal: {} })
    return chain.slice(Number(first) - 1).slice(0, count)
  }
  const outcome = new Promise((resolve, reject) => {
    const peer = Object.assign(new EventEmitter(), { fail: reject, headers })
    follower.on('head', resolve).watch(peer)
    peer.emit(...announce(Buffer.concat([tip.raw, tip.signature])))
  })
  assert.equal((await outcome).height, tip.height)
})
