import assert from 'node:assert/strict'
import { execFileSync } from 'node:child_process'
import { createHash, createPrivateKey, createPublicKey, generateKeyPairSync, sign as signWith } from 'node:crypto'
import { readFileSync, writeFileSync } from 'node:fs'
import { dirname, join } from 'node:path'
import test from 'node:test'
import { call, startDevnet, until } from '../../js/test/devnet.js'
import { ascii, concat, fromHex, importKey, isSignedBy, uint } from '../src/bytes.js'
import { createVerifier } from '../src/index.js'
import { checkProof } from '../src/proof.js'
import { install, serve, visit } from './site.js'

const PRESENT = '0x01'
const ABSENT = '0x02'

const flip = (hex, byte) => '0x' + Buffer.from(fromHex(hex).map((b, i) => i === byte ? b ^ 1 : b)).toString('hex')

const publicHex = key => '0x' + Buffer.from(key.export({ format: 'jwk' }).x, 'base64url').toString('hex')

function signRecord (record, keys) {
  const { chainId, genesisHash, number, finalHeight, finalityKey, sequencers } = record
  const entries = sequencers.flatMap(s => [uint(8, s.fromHeight), fromHex(s.publicKey)])
  const raw = concat(ascii('tessel/rules\x01'), uint(8, chainId), fromHex(genesisHash), uint(8, number), uint(8, finalHeight), fromHex(finalityKey), [sequencers.length], ...entries)
  const hash = createHash('sha256').update(raw).digest()
  return { ...record, signatures: keys.map(key => ({ publicKey: publicHex(createPublicKey(key)), signature: '0x' + signWith(null, hash, key).toString('hex') })) }
}

// Leaves a paused chain on which PRESENT is 0xaa and is final. On a signed branch that has lost, it was 0xbb.
async function startChain (t) {
  const { sequencer, genesis, genesisFile, nodes: [node] } = await startDevnet(t, ['--nodes=1', '--interval=200ms', '--block-bytes=4000', '--finality-lag=10'])
  const valueAt = async block => (await call(node, 'tessel_getState', { keys: [PRESENT], block })).values[0]
  const record = async block => ({
    state: await call(node, 'tessel_getState', { keys: [PRESENT], block, proof: true }),
    header: await call(node, 'tessel_getHeader', { block })
  })
  async function pause () {
    const { hash, height } = await call(sequencer, 'dev_pause')
    await until('the node has the last block and certificate', async () => {
      const { head, finalized } = await call(node, 'tessel_status')
      return head.hash === hash && finalized.height === height - 10
    })
    return height
  }

  await call(sequencer, 'dev_put', { key: PRESENT, value: '0xaa' })
  await until('the value is final', async () => await valueAt('finalized') === '0xaa')
  const lost = await until('a branch has been replaced before it was final', async () => {
    const put = await call(sequencer, 'dev_put', { key: PRESENT, value: '0xbb' })
    await until('the value has changed', async () => await valueAt(put.height) === '0xbb')
    try {
      const depth = await pause() - put.height + 1
      const tip = await record('latest')
      await call(sequencer, 'dev_reorg', { depth })
      return tip
    } finally {
      await call(sequencer, 'dev_resume')
    }
  })
  await call(sequencer, 'dev_put', { key: PRESENT, value: '0xaa' })
  await until('finality has passed that branch', async () => (await call(node, 'tessel_status')).finalized.height > lost.header.height + 1 && await valueAt('finalized') === '0xaa')
  await pause()
  return { node, sequencer, genesis, genesisFile, lost, latest: await record('latest'), final: await record('finalized') }
}

test('the installed package, in Chromium', async t => {
  const dir = install(t)
  const { node, sequencer, genesis, genesisFile, lost, latest, final } = await startChain(t)
  const site = await serve(t, dir, node)
  const tab = await visit(t, site.url)

  function read ({ keys = [PRESENT], lies = {}, verifier, ...options }) {
    site.lies = lies
    return tab.evaluate(async args => (await import('/app.js')).read(...args), [{ genesis, url: '/rpc', ...verifier }, keys, { maxAgeMs: Infinity, ...options }])
  }

  const replay = ({ state, header }) => ({ getState: () => state, getHeader: (result, { block }) => block === header.hash ? header : result })
  const written = (await call(node, 'tessel_getBlock', { block: 'finalized' })).diff.map(write => write.key)

  await t.test('proves values and absences at any kind of block', async () => {
    const keys = [PRESENT, ...written, ...Array.from({ length: 200 }, (_, i) => '0xff' + i.toString(16).padStart(2, '0'))]
    for (const block of ['latest', 'finalized', final.header.height + 1, latest.header.parent]) {
      const { height, hash, parent, time, weight, stateRoot } = await call(node, 'tessel_getHeader', { block })
      const { values } = await call(node, 'tessel_getState', { keys, block })
      assert.deepEqual([values[0], values.at(-1)], ['0xaa', null])
      const header = { height, hash, parent, time, weight: BigInt(weight), stateRoot }
      assert.deepEqual(await read({ keys, block }), { header, values })
      assert.deepEqual((await read({ keys: null, block })).header, header)
    }
  })

  await t.test('works in Node too', async () => {
    const app = await import(join(dir, 'app.js'))
    assert.deepEqual((await app.read({ genesis, url: node.rpc }, [Uint8Array.of(1), ABSENT], { block: 'finalized' })).values, ['0xaa', null])
  })

  const absence = await call(node, 'tessel_getState', { keys: [ABSENT], proof: true })
  const rotated = { ...genesis, sequencers: [...genesis.sequencers, { fromHeight: 1e6, publicKey: genesis.finalityKey }] }
  const lies = {
    'another value': [/value of 0x01/, { lies: { getState: s => ({ ...s, values: ['0xbb'] }) } }],
    'a value for an absent key': [/presence is missing/, { keys: [ABSENT], lies: { getState: s => ({ ...s, values: ['0xaa'] }) } }],
    "another key's value and proof": [/value of 0x02/, { keys: [ABSENT], lies: { getState: () => latest.state } }],
    "another key's absence": [/absence of 0x01/, { lies: { getState: () => absence } }],
    'an empty state': [/absence of 0x01/, { lies: { getState: s => ({ ...s, stateRoot: '0x' + '00'.repeat(32), values: [null], proofs: ['0x'] }) } }],
    'too few values': [/lacks a value/, { keys: [PRESENT, ABSENT], lies: { getState: () => latest.state } }],
    'no answer': [/lacks a value/, { lies: { getState: () => null } }],
    "another block's root beside the signed one": [/value of 0x01/, { lies: { getState: () => ({ ...lost.state, hash: latest.header.hash }), getHeader: h => ({ ...h, stateRoot: lost.header.stateRoot }) } }],
    'an altered header': [/not signed with/, { keys: null, lies: { getHeader: h => ({ ...h, raw: flip(h.raw, 190) }) } }],
    'another launch with the same keys': [/not signed for this chain/, { verifier: { genesis: { ...genesis, block0: { time: 1 } } } }],
    'a retired key': [/retires/, { verifier: { genesis: rotated } }],
    'another height': [/and not/, { block: final.header.height, lies: replay(latest) }],
    'another hash': [/and not/, { block: final.header.hash, lies: replay(latest) }],
    'the head as final': [/does not follow/, { block: 'finalized', lies: replay(latest) }],
    "the head's header as final": [/does not follow/, { keys: null, block: 'finalized', lies: { getHeader: () => latest.header } }],
    'a branch that has lost as final': [/does not follow/, { block: 'finalized', lies: replay(lost) }],
    'finality without a certificate': [/no certificate/, { block: 'finalized', lies: { getCertificate: () => null } }],
    'a forged certificate': [/finality key/, {
      block: 'finalized',
      lies: { ...replay(latest), getCertificate: ({ certificate: c }) => ({ certificate: c.slice(0, 114) + latest.header.height.toString(16).padStart(16, '0') + latest.header.hash.slice(2) + c.slice(194) }) }
    }]
  }
  for (const [name, [reason, options]] of Object.entries(lies)) {
    await t.test(`refuses ${name}`, async () => {
      const { error, message } = await read(options)
      assert.equal(error, 'UnverifiedError', message)
      assert.match(message, reason)
    })
  }

  await t.test('refuses an absence that is made of true proofs of other keys, or of the same', async () => {
    const { values, proofs, stateRoot } = await call(node, 'tessel_getState', { keys: written, proof: true })
    const field = (number, bytes) => concat([number << 3 | 2, bytes.length & 0x7f | 0x80, bytes.length >> 7], bytes)
    const asLeftNeighbour = proof => field(2, concat([2 << 3 | 2], fromHex(proof).subarray(1)))
    for (const key of written.filter((_, i) => values[i])) {
      for (const proof of proofs.filter((_, i) => values[i])) {
        await assert.rejects(checkProof(stateRoot, fromHex(key), null, asLeftNeighbour(proof)), /absence of/)
      }
    }
  })

  await t.test('follows rules records from the first genesis', async t => {
    const sign = (record, keys) => signRecord(record, keys.map(i => createPrivateKey(readFileSync(join(dirname(genesisFile), `keys/rules${i}.key`)))))
    const heir = generateKeyPairSync('ed25519')
    const rotation = (number, fromHeight, finalHeight) => ({
      chainId: genesis.chainId, genesisHash: '0x' + latest.header.raw.slice(46, 110), number, finalHeight, finalityKey: genesis.finalityKey,
      sequencers: [...genesis.sequencers, { fromHeight, publicKey: publicHex(heir.publicKey) }]
    })
    const { height, hash } = latest.header
    const byHeir = h => h.hash === hash ? { ...h, signature: '0x' + signWith(null, fromHex(hash), heir.privateKey).toString('hex') } : h
    const revocation = sign(rotation(2, height, height - 1), [0, 2])
    const certified = Buffer.concat([Buffer.from('tessel/finality\x02'), Buffer.from(latest.header.raw.slice(30, 110), 'hex'), Buffer.alloc(40)])
    const outnumbered = {
      ...sign({ ...rotation(1, height + 9, 0), finalityKey: publicHex(heir.publicKey) }, [0, 1]),
      certificate: '0x' + Buffer.concat([certified, signWith(null, createHash('sha256').update(certified).digest(), heir.privateKey)]).toString('hex')
    }
    const cases = {
      'the founding finality key, after an outnumbered change of it': [null, { verifier: { record: outnumbered }, lies: { getRules: () => revocation, getHeader: byHeir } }],
      'a block of the new key': [null, { lies: { getRules: () => revocation, getHeader: byHeir } }],
      'a rotation that is yet to come': [null, { lies: { getRules: () => sign(rotation(1, height + 9, 0), [0, 1]) } }],
      'a block of the revoked key': [/not signed with/, { lies: { getRules: () => revocation } }],
      'a record under the threshold': [/not signed with/, { lies: { getRules: () => sign(rotation(2, height, 0), [1, 1]), getHeader: byHeir } }],
      'an older record than it was given': [/not signed with/, { verifier: { record: revocation }, lies: { getRules: () => sign(rotation(1, height + 9, 0), [0, 1]) } }],
      'a key that the final height retires': [/record retires/, { block: height - 1, lies: { getRules: () => revocation } }],
      'a key that the file retires, under a later rotation': [/record retires/, {
        verifier: { genesis: { ...genesis, sequencers: rotation(1, height + 9, 0).sequencers } }, lies: { getRules: () => sign(rotation(1, height + 9, 0), [0, 1]) }
      }],
      'a key that a certificate retires': [/record retires/, { keys: null, block: 1, lies: { getRules: () => sign(rotation(1, 2, 0), [0, 1]) } }]
    }
    for (const [name, [reason, options]] of Object.entries(cases)) {
      await t.test(name, async () => {
        const { values, message } = await read(options)
        if (reason) assert.match(message, reason)
        else assert.deepEqual(values, ['0xaa'], message)
      })
    }
    // The node's own program takes what this test signs, so both read the format alike.
    const file = join(dir, 'record.json')
    writeFileSync(file, JSON.stringify(revocation))
    execFileSync(node.command[0], ['rules', 'show', file, '--genesis', genesisFile])
  })

  await t.test('takes a checkpoint for a certificate, but only for that block', async () => {
    const options = { block: 'finalized', lies: { getCertificate: () => null } }
    assert.deepEqual((await read({ ...options, verifier: { checkpoint: final.header.hash } })).values, ['0xaa'])
    assert.equal((await read({ ...options, verifier: { checkpoint: final.header.parent } })).error, 'UnverifiedError')
  })

  await t.test('reads block 0, in which all is absent, only if it is asked for', async () => {
    const first = await call(node, 'tessel_getHeader', { block: 0 })
    const lies = replay({ state: { ...absence, ...first }, header: {} })
    for (const options of [{}, { verifier: { checkpoint: first.hash } }, { block: 'finalized' }]) {
      const { code, message } = await read({ lies, ...options })
      assert.equal(code, -32002, message)
      assert.match(message, /nobody signed/)
    }
    for (const options of [{ block: 0 }, { block: first.hash }, { block: 'finalized', verifier: { checkpoint: first.hash } }]) {
      assert.deepEqual((await read({ lies, ...options })).values, [null])
    }
  })

  await t.test('asks again if one call of a read reaches a node that is behind', async () => {
    for (const [lagging, reply] of [['tessel_getCertificate', { result: null }], ['tessel_getHeader', { error: { code: -32002, message: 'not yet' } }]]) {
      let behind = 2
      const balanced = (url, request) => JSON.parse(request.body).method === lagging && behind-- > 0 ? Response.json(reply) : fetch(url, request)
      const verifier = await createVerifier({ genesis, url: node.rpc, fetch: balanced })
      assert.deepEqual((await verifier.get([PRESENT], { block: reply.error ? 'latest' : 'finalized', maxAgeMs: Infinity })).values, ['0xaa'])
    }
  })

  await t.test("ends a read from a silent node with a NodeError, or with the reason of the caller's signal", async t => {
    t.mock.method(AbortSignal, 'timeout', () => AbortSignal.abort(new DOMException('', 'TimeoutError')))
    const verifier = await createVerifier({ genesis, url: node.rpc })
    await assert.rejects(verifier.header(), { name: 'NodeError' })
    await assert.rejects(verifier.header({ signal: AbortSignal.abort() }), { name: 'AbortError' })
  })

  await t.test('tells refusals and mistakes from lies', async () => {
    assert.equal((await read({ block: 1 })).code, -32004)
    assert.match((await read({ verifier: { url: '/' } })).message, /did not answer as a node/)
    assert.match((await read({ verifier: { url: node.rpc } })).message, /--rpc-origin/)
    for (const mistake of [{ keys: ['hello'] }, { block: 'final' }, { maxAgeMs: NaN }, { verifier: { genesis: JSON.stringify(genesis) } }]) {
      assert.equal((await read(mistake)).error, 'TypeError')
    }
  })

  await t.test('links a final block to a later certificate', async () => {
    await call(sequencer, 'dev_resume')
    await until('finality moves on', async () => (await call(node, 'tessel_status')).finalized.height > final.header.height + 1)
    await call(sequencer, 'dev_pause')
    assert.deepEqual((await read({ block: 'finalized', lies: replay(final) })).values, ['0xaa'])
  })

  await t.test('refuses a block that is dated ahead as the latest', async () => {
    await tab.clock.setFixedTime(latest.header.time - 61_000)
    assert.equal((await read({ maxAgeMs: undefined, lies: replay(latest) })).error, 'TooOldError')
  })

  await t.test('refuses an old block as the latest', async () => {
    await tab.clock.setFixedTime(latest.header.time + 61_000)
    assert.equal((await read({ maxAgeMs: undefined, lies: replay(latest) })).error, 'TooOldError')
    assert.deepEqual((await read({ maxAgeMs: undefined, block: 'finalized' })).values, ['0xaa'])
  })
})

test('nobody can sign for a key of small order', async () => {
  const neutral = fromHex('0x01' + '00'.repeat(31))
  assert.equal(await isSignedBy(await importKey(neutral), ascii('anything'), concat(neutral, new Uint8Array(32))), false)
})
