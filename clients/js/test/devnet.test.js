// The client against real nodes. What it learns from its peers must equal what their RPC says.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import { test } from 'node:test'
import { parseAddress } from '../src/address.js'
import { toHex } from '../src/bytes.js'
import { Genesis, verifyPayload } from '../src/chain.js'
import { Client } from '../src/client.js'
import { NEEDED, rebuild, rootOf, verifyChunk } from '../src/segments.js'
import { State, verifySnapshotChunk } from '../src/state.js'
import { call, startDevnet, until } from './devnet.js'
import { paddedFrame, publishedLimits } from './limits.js'
import { assertEveryByteCounts, flipped } from './tamper.js'

const LOOPBACK = '127.0.0.0/8'

const hexOrNull = bytes => bytes && toHex(bytes)
const asRPCHeader = h => ({
  height: Number(h.height),
  hash: toHex(h.hash),
  parent: toHex(h.parent),
  time: Number(h.time),
  weight: Number(h.weight),
  stateRoot: toHex(h.stateRoot),
  raw: toHex(h.raw),
  signature: toHex(h.signature)
})
const asRPCBlock = block => ({
  header: asRPCHeader(block.header),
  transactions: block.transactions.map(toHex),
  diff: block.writes.map(w => ({ key: toHex(w.key), value: hexOrNull(w.value) }))
})

test('on a devnet, the client', { timeout: 600_000 }, async t => {
  const clients = []
  t.after(() => Promise.all(clients.map(client => client.stop())))
  const start = async json => clients[clients.push(await Client.start(new Genesis(json), LOOPBACK)) - 1]

  const devnet = await startDevnet(t, ['--nodes=3', '--history=20', '--interval=1s', '--finality-lag=8'])
  const [archive, ...others] = devnet.nodes
  const client = await start(devnet.genesis)
  const { follower } = client
  const first = await client.join(parseAddress(archive.multiaddr))
  let learnt, learntNode, certificate
  first.on('Finality', message => { certificate = message.certificate })

  await t.test('learns an address from its first peer, and joins that node', async () => {
    const address = await until('the peer names another node', async () => (await first.addresses()).find(address => {
      learntNode = others.find(node => parseAddress(node.multiaddr).key.equals(address.key))
      return learntNode
    }))
    assert.deepEqual(address, parseAddress(learntNode.multiaddr))
    learnt = await client.join(address)
    await until('that node lists the client', () => learntNode.peers().peers.some(peer => peer.id === client.id))
    await assert.rejects(client.dial({ ...address, ip: '::1' }), /outside the allowed network/)
  })

  await t.test('links every header from block 0 to the announced ones', async () => {
    for (let i = 0; i < 3; i++) await once(follower, 'head')
    const chain = follower.chain()
    assert.ok(chain.length > 20)
    for (const header of chain) {
      const want = await until('the node has the header', () => call(archive, 'tessel_getHeader', { block: Number(header.height) }))
      assert.deepEqual(asRPCHeader(header), want)
    }
  })

  await t.test('fetches every block from the learnt peer, and computes each state root', async () => {
    let state = new State()
    for (const header of follower.chain()) {
      const block = await learnt.block(header)
      state = state.apply(block)
      const want = await until('the node has the block', () => call(archive, 'tessel_getBlock', { block: toHex(header.hash) }))
      assert.deepEqual(asRPCBlock(block), want)
    }
  })

  await t.test('rejects a real block that is tampered with', async () => {
    const { header, body, diff } = await learnt.block(follower.head)
    assertEveryByteCounts(Buffer.concat([header.raw, header.signature]), bytes => client.genesis.verifyHeader(bytes))
    assertEveryByteCounts(body, bytes => verifyPayload(header, bytes, diff))
    assertEveryByteCounts(diff, bytes => verifyPayload(header, body, bytes))
  })

  let pulled
  await t.test('pulls a chunk, and checks its proof', async () => {
    const header = client.genesis.verifyHeader((await learnt.next('Announce')).header)
    learnt.send('Pull', { attempt: header.attempt, index: 0, stripes: 1n << 5n, count: 1 })
    pulled = (await learnt.next('Chunk')).chunk
    const chunk = verifyChunk(client.genesis, pulled)
    assert.deepEqual([chunk.attempt, chunk.parent, chunk.index, chunk.stripe], [header.attempt, header.parent, 0, 5])
    assertEveryByteCounts(pulled, bytes => verifyChunk(client.genesis, bytes))
  })

  await t.test('subscribes to the parity stripes, and rebuilds a segment from them', async () => {
    // Either peer may be the publisher, which grants no stripes on request.
    const peers = [first, learnt]
    const segments = new Map()
    const take = message => {
      const chunk = verifyChunk(client.genesis, message.chunk)
      const name = toHex(chunk.fields)
      segments.set(name, (segments.get(name) ?? new Map()).set(chunk.stripe, chunk))
    }
    for (const peer of peers) peer.on('Chunk', take).send('Subscribe', { serial: 1, stripes: 0xffffffffn << 32n })
    const chunks = await until('a segment has come', () => [...segments.values()].find(chunks => chunks.size === NEEDED))
    for (const peer of peers) peer.off('Chunk', take).send('Subscribe', { serial: 2 })
    assert.deepEqual(rootOf(rebuild([...chunks.values()])), chunks.get(NEEDED).root)
  })

  await t.test('verifies certificates', async () => {
    const [final] = await once(follower, 'final')
    assert.equal(toHex(final.hash), (await call(archive, 'tessel_getHeader', { block: Number(final.height) })).hash)
  })

  // With the chain still, finality cannot overtake the block that the next tests look at.
  const paused = await call(devnet.sequencer, 'dev_pause')
  await until('the client is at the last block', () => toHex(follower.head.hash) === paused.hash)

  await t.test('verifies a part of the state, and notices a missing key', async () => {
    const path = 0b101101n << 58n
    const { block, chunk } = await until('the peer has that state', () => {
      return first.request('GetSnapshot', { minHeight: paused.height, path, len: 6 }, 'Snapshot')
    })
    const header = follower.header(block.hash)
    const { entries, ...prefix } = verifySnapshotChunk(header, chunk)
    assert.deepEqual(prefix, { path, length: 6 })
    const { values } = await call(archive, 'tessel_getState', { block: toHex(header.hash), keys: entries.map(e => toHex(e.key)) })
    assert.deepEqual(entries.map(e => toHex(e.value)), values)

    const last = entries.at(-1)
    assert.throws(() => verifySnapshotChunk(header, chunk.subarray(0, -6 - last.key.length - last.value.length)), /state root/)
    assertEveryByteCounts(chunk, bytes => verifySnapshotChunk(header, bytes))
  })

  await t.test('follows a reorg', async () => {
    const head = await call(devnet.sequencer, 'dev_reorg', { depth: 3 })
    await until('the client is on the new branch', () => toHex(follower.head.hash) === head.hash)
    assert.ok(!follower.chain().some(header => toHex(header.hash) === paused.hash))
    await call(devnet.sequencer, 'dev_resume')
  })

  await t.test('is turned away with another genesis', async () => {
    const stranger = await start({ ...devnet.genesis, chainId: 8 })
    await assert.rejects(stranger.join(first.address), /goodbye, for reason 2|closed/)
  })

  await t.test('may send messages as long as the specification allows', async () => {
    const { raw, signature } = follower.head
    const fields = {
      Announce: { header: Buffer.concat([raw, signature]) },
      Finality: { certificate },
      NoncePath: { digest: Buffer.alloc(32, 1), header: Buffer.concat([raw, signature]) }, // a wrong path for the digest in Nonces would be a lie
      Chunk: { chunk: pulled }
    }
    const limits = publishedLimits()
    assert.ok(limits.length >= 26)
    // A goodbye would end the connection, and payloads that nobody asked for are an offence.
    for (const [name, length] of limits.filter(([name]) => !['Goodbye', 'Payloads'].includes(name))) {
      learnt.sendFrame(paddedFrame(name, fields[name] ?? {}, length))
    }
    // Streams have no receipts, so two more blocks stand for the node having read them all.
    for (let i = 0; i < 2; i++) await learnt.next('Announce')
  })

  await t.test('was never dropped or banned', () => {
    for (const peer of [first, learnt]) assert.equal(peer.ended.reason, undefined)
    for (const node of devnet.nodes) assert.deepEqual(node.peers().bans ?? [], [])
  })

  await t.test('is banned once it passes on a forged header', async () => {
    const { raw, signature } = follower.head
    learnt.send('Announce', { header: Buffer.concat([flipped(raw, 69), signature]) })
    await until('the node bans the client', () => learntNode.peers().bans.some(ban => ban.id === client.id))
  })
})
