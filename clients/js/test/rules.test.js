// The client through changes of key, on a devnet of its own.
import assert from 'node:assert/strict'
import { execFile, execFileSync } from 'node:child_process'
import { writeFileSync } from 'node:fs'
import { dirname, join } from 'node:path'
import { test } from 'node:test'
import { promisify } from 'node:util'
import { parseAddress } from '../src/address.js'
import { toHex } from '../src/bytes.js'
import { Genesis } from '../src/chain.js'
import { Client } from '../src/client.js'
import { call, startDevnet, until } from './devnet.js'

test('the client follows rules records', { timeout: 600_000 }, async t => {
  const clients = []
  t.after(() => Promise.all(clients.map(client => client.stop())))
  const devnet = await startDevnet(t, ['--nodes=1', '--interval=200ms', '--block-bytes=2000', '--finality-lag=15'])
  const [node] = devnet.nodes
  const tessel = (...args) => execFileSync(node.command[0], args, { encoding: 'utf8' })
  const key = name => join(dirname(devnet.genesisFile), 'keys', `${name}.key`)
  const file = join(dirname(devnet.genesisFile), 'rules.json')
  const signed = (...changes) => {
    writeFileSync(file, tessel('rules', 'new', '--genesis', devnet.genesisFile, '--datadir', node.datadir, ...changes))
    for (const name of ['rules0', 'rules1']) tessel('rules', 'sign', file, '--key', key(name))
  }
  // The node waits for the client's answer, so this must not block.
  const submit = () => promisify(execFile)(node.command[0], ['rules', 'submit', file, '--force', '--datadir', node.datadir])
  const joined = async genesis => {
    const client = clients[clients.push(await Client.start(new Genesis(genesis), '127.0.0.0/8')) - 1]
    return { follower: client.follower, peer: await client.join(parseAddress(node.multiaddr)) }
  }
  for (const name of ['second', 'third', 'finality2']) tessel('keygen', key(name))
  const from = (await call(devnet.sequencer, 'dev_pause')).height + 5
  signed('--sequencer', `${from}:${key('second')}`)
  const { follower, peer } = await joined(devnet.genesis)
  await submit()
  await until('the signer has it', async () => (await call(devnet.sequencer, 'tessel_status')).rules === 1)
  await call(devnet.sequencer, 'dev_resume')
  await until('it has passed the rotation', () => follower.head.height > from + 20)

  const last = await call(devnet.sequencer, 'dev_pause')
  await until('it has the last block', () => toHex(follower.head.hash) === last.hash)
  const kept = follower.chain().at(-4)
  signed('--sequencer', `${kept.height + 1n}:${key('third')}`, '--finality', key('finality2'))
  tessel('rules', 'sign', file, '--key', key('finality2'), '--certify', `${kept.height}:${toHex(kept.hash)}`)
  await submit()
  const hasLeft = ({ head, final }) => head.hash.equals(kept.hash) && final.hash.equals(kept.hash)
  await until('it has left the void blocks', () => hasLeft(follower))
  assert.ok(!peer.ended.aborted, peer.ended.reason)

  const published = JSON.parse(tessel('rules', 'show', file, '--genesis', devnet.genesisFile, '--as-genesis'))
  for (const genesis of [devnet.genesis, published]) {
    const late = await joined(genesis)
    await until('a new client has checked every key', () => hasLeft(late.follower))
  }
  published.rules.record.signatures[0] = published.rules.record.signatures[1]
  assert.throws(() => new Genesis(published), /too few signatures/)
})
