// What an operator does with tessel-signer, apart from the failures of the storm.
import assert from 'node:assert/strict'
import { once } from 'node:events'
import fs from 'node:fs'
import http from 'node:http'
import https from 'node:https'
import { after, before, describe, it } from 'node:test'
import { keccak256, toHex } from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { call, callWith, faucetKey, isReady, run, startDevnet, until } from './devnet.js'

const faucet = privateKeyToAccount(faucetKey)
let net, nonce

const at = name => `${net.dir}/${name}`
const flagOf = (name, flag) => net.processes[name].command[net.processes[name].command.indexOf(flag) + 1]
const head = async (url = net.url) => Number(await until(() => call(url, 'eth_blockNumber')))
const hashAt = async (number, url = net.url) => (await call(url, 'eth_getBlockByNumber', toHex(number), false))?.hash
const statusOf = async name => JSON.parse(await run('tessel', 'status', '--datadir', at('nodes/' + name), '--json'))
const receipt = hash => until(() => call(net.url, 'eth_getTransactionReceipt', hash))
const failureOf = command => run(...command).then(() => assert.fail('it has succeeded'), error => error)

const sign = fields => faucet.signTransaction({ chainId: 1337, nonce: nonce++, to: faucet.address, gas: 21_000n, maxFeePerGas: 10n ** 11n, maxPriorityFeePerGas: 1n, ...fields })

async function pay (fields) {
  const raw = await sign(fields)
  await until(() => call(net.url, 'eth_sendRawTransaction', raw))
  return keccak256(raw)
}

function onDevnet (...flags) {
  before(async () => { [net, nonce] = [await startDevnet('--finality-lag', 10_000, ...flags), 0] })
  after(() => net.stop(process.env.KEEP))
}

async function changeKey (name, from, after, ...flags) {
  const [key, record] = [at(`keys/sequencer/${name}.key`), at(name + '.json')]
  await run('tessel', 'keygen', key)
  fs.writeFileSync(record, await run('tessel', 'rules', 'new', '--genesis', net.genesis, '--after', after, '--sequencer', `${from}:${key}`))
  for (const holder of ['rules0', 'rules1']) await run('tessel', 'rules', 'sign', record, '--key', at(`keys/${holder}.key`))
  await run('tessel', 'rules', 'submit', record, '--dir', at('signers/signer2/group'), ...flags)
}

// Stands for a client that derives the chain from its parent. It has the provider's blocks, and the test says which is finalized.
async function startParent () {
  const parent = { finalized: null }
  const server = http.createServer(async (request, response) => {
    const { id, method, params = [] } = JSON.parse(await request.toArray().then(Buffer.concat))
    const result = params[0] === 'finalized' ? parent.finalized : await call(net.processes.geth0.rpc, method, ...params)
    response.end(JSON.stringify({ jsonrpc: '2.0', id, result }))
  }).listen(0, '127.0.0.1').unref()
  await once(server, 'listening')
  return Object.assign(parent, { url: '127.0.0.1:' + server.address().port })
}

// Starts the node of another Tessel chain for the lone signer's geth, and gives the command of its signer.
async function startChain (name, portStep) {
  const port = Number(new URL(net.url).port) + portStep
  const genesis = at(name + '-genesis.json')
  fs.writeFileSync(genesis, await run('tessel', 'genesis', '--chain-id', port, '--sequencer', at('keys/sequencer/first.key'), '--finality', at('keys/finality/first.key')))
  net.start(name + '-node', ['tessel', 'node', '--genesis', genesis, '--datadir', at('nodes/' + name), '--rpc', `127.0.0.1:${port}`, '--submit', `127.0.0.1:${port + 1}`,
    '--listen', `/ip4/127.0.0.1/udp/${port + 2}/quic-v1`, '--allow-net', '127.0.0.0/8', '--memory', '256MiB'])
  return {
    signer: ['tessel-signer', 'run', '--alone', '--genesis', genesis, '--keys', at('keys/sequencer'), '--dir', at('signers/' + name), '--node', `127.0.0.1:${port + 1}`],
    carries: (height, number) => until(async () => {
      const { transactions: [carried] } = await callWith(`http://127.0.0.1:${port}`, 'tessel_getBlock', { block: height })
      return carried === await call(net.processes.geth1.rpc, 'debug_getRawBlock', toHex(number)) && carried
    })
  }
}

describe('a group', () => {
  onDevnet()

  it('builds a block again with fewer transactions if it would pass 1 MiB, and loses none', async () => {
    const large = { data: '0x' + '00'.repeat(120_000), gas: 1_300_000n }
    const hashes = []
    nonce++ // so that all wait for the first, and are ready at once
    for (let i = 0; i < 12; i++) hashes.push(await pay(large))
    await pay({ nonce: 0 })
    nonce--
    const numbers = await Promise.all(hashes.map(async hash => (await receipt(hash)).blockNumber))
    assert.equal(numbers.filter(number => number === numbers[0]).length, 8)
  })

  it('loses none of a hundred transactions that overtake an earlier one of their sender', async () => {
    const late = await sign()
    let last
    for (let i = 0; i < 100; i++) last = await pay()
    await until(() => call(net.url, 'eth_sendRawTransaction', late))
    await receipt(last)
  })

  it('loses none that a full pool drops, though the leader then dies', async () => {
    const restartGeths = async (...flags) => {
      for (const site of net.sites) {
        const { command } = net.processes['geth' + site]
        await net.kill('geth' + site, 'SIGTERM')
        net.start('geth' + site, [...command, ...flags])
        net.processes['geth' + site].command = command
      }
      await receipt(await pay())
      await net.recovered()
    }
    await restartGeths('--txpool.globalslots', 8, '--txpool.globalqueue', 8, '--txpool.accountslots', 1)
    const late = await sign()
    let last
    for (let i = 0; i < 40; i++) last = await pay()
    const leader = 'signer' + await net.leader()
    await net.kill(leader)
    await until(() => call(net.url, 'eth_sendRawTransaction', late))
    await receipt(last)
    net.start(leader)
    await restartGeths()
  })

  it('keeps what waits in the pool while every geth crashes in turn', async () => {
    nonce++
    const waiting = await pay() // which no block can take yet
    const leader = await net.leader()
    for (const site of [...net.sites.filter(site => site !== leader), leader]) {
      const signer = net.processes['signer' + site].rpc
      await net.recovered()
      await net.kill('geth' + site)
      await until(async () => !await isReady(signer))
      net.start('geth' + site)
      await until(() => isReady(signer))
    }
    await pay({ nonce: --nonce - 1 })
    await receipt(waiting)
  })

  it('changes its key by a rules record, with no restart', async () => {
    const from = await head() + 10
    await changeKey('second', from, 'none')
    await until(async () => await head() > from)
    assert.equal((await statusOf('node0')).rules, 1)
  })

  it('carries on after all its members were killed, with the new key alone', async () => {
    const [number, names] = [await head(), net.sites.map(site => 'signer' + site)]
    const hash = await hashAt(number)
    await Promise.all(names.map(name => net.kill(name)))
    fs.rmSync(at('keys/sequencer/first.key'))
    const alone = await failureOf([...net.processes.signer1.command.slice(0, -4), '--alone'])
    assert.equal(alone.code, 78)
    assert.match(alone.stderr, /cannot sign alone/)
    names.forEach(name => net.start(name))
    await receipt(await pay())
    assert.equal(await hashAt(number), hash)
  })

  it('offers again the transactions of blocks that a forced record has voided', async () => {
    const hash = await pay()
    const old = await receipt(hash)
    await net.recovered()
    await changeKey('third', Number(old.blockNumber), at('second.json'), '--force')
    await until(async () => (await receipt(hash)).blockHash !== old.blockHash)
  })

  it('refuses a second signer in a directory, and an unwind of no block', async () => {
    assert.equal((await failureOf(net.processes.signer1.command)).code, 75)
    assert.match((await failureOf(['tessel-signer', 'unwind', 1e6, '--dir', at('signers/signer1')])).stderr, /which is the head/)
  })

  it('takes no call from a key that is no member', async () => {
    await run('openssl', 'req', '-x509', '-newkey', 'ed25519', '-nodes', '-subj', '/CN=stranger', '-keyout', at('stranger.key'), '-out', at('stranger.crt'))
    const port = Number(flagOf('signer1', '--member').split(',')[0].split(':')[1]) + 1
    const ask = async key => {
      await run('openssl', 'req', '-x509', '-key', key, '-subj', '/CN=any', '-out', at('shown.crt'))
      const options = { host: '127.0.0.1', port, method: 'POST', path: '/unwind/1000000', agent: false, rejectUnauthorized: false, key: fs.readFileSync(key), cert: fs.readFileSync(at('shown.crt')) }
      return (await once(https.request(options).end(), 'response'))[0].resume().statusCode
    }
    assert([409, 421].includes(await ask(at('keys/member2.key'))))
    await assert.rejects(ask(at('stranger.key')))
  })
})

describe("a group that signs another sequencer's blocks", () => {
  onDevnet()
  let source

  async function signUpTo (number) {
    const root = keccak256('0x')
    while (await head(source) < number) {
      const timestamp = toHex(Math.ceil(Date.now() / 1000) + await head(source))
      await call(source, 'testing_commitBlockV1', { timestamp, prevRandao: root, suggestedFeeRecipient: faucet.address, withdrawals: [], parentBeaconBlockRoot: root }, [], null)
    }
    await until(async () => await hashAt(number) === await hashAt(number, source))
  }

  it("carries on when the leader's source has stopped following", async () => {
    await until(async () => await head() >= 3)
    await Promise.all(net.sites.map(site => net.kill('signer' + site, 'SIGTERM')))
    const signed = Math.max(...await Promise.all(net.sites.map(async site => (await statusOf('node' + site)).head.height)))
    for (const site of net.sites) {
      const { command } = net.processes['signer' + site]
      net.start('signer' + site, [...command.toSpliced(command.indexOf('--jwt-secret'), 8), '--from', net.processes['geth' + site].rpc])
    }
    await net.recovered()
    source = net.processes['geth' + (await net.leader() % 3 + 1)].rpc // the others get no more blocks
    await signUpTo(signed + 3)
  })

  it('names a standby whose source has fallen behind, or is down', async () => {
    const problem = async () => (await failureOf(['tessel', 'group', 'status', '--dir', at('signers/signer1/group')])).stdout
    await signUpTo(await head(source) + 3)
    await until(async () => /its source is at/.test(await problem()))
    const standby = await net.leader() % 3 + 1
    await net.kill('geth' + standby)
    await until(async () => /connection refused/.test(await problem()) && !await isReady(net.processes['signer' + standby].rpc))
  })
})

describe('a lone signer', () => {
  onDevnet('--signers', 1)

  it('brings removed transactions back though it and its geth are killed just after the unwind', async () => {
    const hash = await pay()
    const old = await receipt(hash)
    await run('tessel-signer', 'unwind', old.blockNumber - 1, '--dir', at('signers/signer1'))
    await Promise.all([net.kill('signer1'), net.kill('geth1')])
    net.start('signer1')
    net.start('geth1')
    await receipt(await pay())
    assert.notEqual((await receipt(hash)).blockHash, old.blockHash)
  })

  it('has a watcher that trails wait for a client that has yet to see a reorg', async () => {
    const watching = net.processes.watcher.command
    await Promise.all([net.kill('watcher', 'SIGTERM'), until(async () => await head() >= 3)])
    await net.kill('engine0', 'SIGTERM')
    const last = await head(net.processes.geth0.rpc)
    await run('tessel-signer', 'unwind', last - 3, '--dir', at('signers/signer1'))
    await until(async () => (await statusOf('node1')).head.height > last && ![undefined, await hashAt(last, net.processes.geth0.rpc)].includes(await hashAt(last, net.processes.geth1.rpc)))
    const watcher = net.start('watcher', [...watching, '--trail', 1, '--from', net.processes.geth0.rpc])
    await until(() => watcher.exitCode !== null || /finality waits.*not the one/.test(fs.readFileSync(at('watcher.log'), 'utf8')))
    assert.equal(watcher.exitCode, null)
    await net.kill('watcher', 'SIGTERM')
    fs.rmSync(at('watcher.log'))
    net.start('watcher', watching)
    net.start('engine0')
  })

  it('executes the chain again for a geth that has lost its disk', async () => {
    await net.kill('geth1')
    fs.rmSync(at('nodes/geth1'), { recursive: true })
    await run('geth', 'init', '--datadir', at('nodes/geth1'), '--state.scheme', 'hash', net.ethereum)
    net.start('geth1')
    await receipt(await pay())
  })

  it("has its blocks signed for another Tessel chain, as another sequencer's, through a reorg", async () => {
    const { signer, carries } = await startChain('second', 80)
    net.start('second-signer', [...signer, '--from', net.processes.geth1.rpc, '--first-block', 2])
    const number = Number((await receipt(await pay())).blockNumber)
    const before = await carries(number - 1, number)
    await run('tessel-signer', 'unwind', number - 2, '--dir', at('signers/signer1'))
    assert.notEqual(await carries(number - 1, number), before)
    await carries(1, 2)
  })

  it('exits with 73 when its disk is full, and carries on once there is room', async () => {
    const [dir, small] = [at('signers/signer1'), at('small')]
    await net.kill('signer1', 'SIGTERM')
    fs.mkdirSync(small)
    const command = net.processes.signer1.command
    const signer = net.start('signer1', ['unshare', '--map-root-user', '--mount', 'sh', '-c', `mount -t tmpfs -o size=256m none ${small} && cp -a ${dir}/. ${small} && { "$@" --dir ${small} &
      until curl -sf ${net.processes.signer1.rpc}/readyz; do sleep 1; done; cat /dev/zero > ${small}/filler; wait $!; code=$?; rm ${small}/filler; cp -a ${small}/. ${dir}; exit $code; }`, 'sh', ...command])
    await until(() => signer.exitCode !== null)
    assert.equal(signer.exitCode, 73)
    net.start('signer1', command)
    await receipt(await pay())
  })

  let parent

  it('has a watcher certify what the parent chain has finalized, and stop at a mismatch', async () => {
    await Promise.all([net.kill('watcher', 'SIGTERM'), net.kill('geth0', 'SIGTERM')])
    net.start('geth0', [...net.processes.geth0.command, '--http.api', 'eth,net,web3,debug'])
    await until(() => isReady(net.url))
    parent = await startParent()
    const watcher = net.start('watcher', [...net.processes.watcher.command, '--trail', 0, '--from', parent.url])
    await until(() => isReady(net.processes.watcher.rpc))
    assert.equal((await statusOf('node0')).certified.height, 0)
    parent.finalized = { number: '0x3', hash: await hashAt(3) }
    await until(async () => (await call(net.url, 'eth_getBlockByNumber', 'finalized', false)).hash === parent.finalized.hash)
    assert.match((await failureOf(['tessel-signer', 'unwind', 2, '--dir', at('signers/signer1')])).stderr, /final|settled/)

    await net.kill('engine0', 'SIGTERM') // so the parent keeps the branch that the signer is about to leave
    const settled = await call(net.processes.geth0.rpc, 'eth_getBlockByNumber', 'latest', false)
    await run('tessel-signer', 'unwind', settled.number - 2, '--dir', at('signers/signer1'))
    await until(async () => (await statusOf('node1')).head.height > Number(settled.number) + 2 && ![undefined, settled.hash].includes(await hashAt(Number(settled.number), net.processes.geth1.rpc)))
    parent.finalized = settled
    await until(() => watcher.exitCode !== null)
    assert.equal(watcher.exitCode, 78)
    assert.match(fs.readFileSync(at('watcher.log'), 'utf8'), /not the one that has settled/)
    assert.equal((await statusOf('node1')).certified.height, 3)
  })

  it('goes over to the settled branch after that, though it is shorter, and builds on it with what the other had', async () => {
    const raw = await sign()
    await until(() => callWith(net.processes.node0.rpc, 'tessel_sendTransaction', { transaction: raw }))
    await until(() => call(net.processes.geth1.rpc, 'eth_getTransactionReceipt', keccak256(raw)))
    const building = net.processes.signer1.command
    await net.kill('signer1', 'SIGTERM')
    net.start('signer1', [...building.toSpliced(building.indexOf('--jwt-secret'), 8), '--from', parent.url])
    await until(() => fs.readFileSync(at('signer1.log'), 'utf8').includes('following a reorg of the source'))
    await until(async () => (await statusOf('node1')).head.height === Number(parent.finalized.number))
    net.start('watcher')
    await until(async () => (await statusOf('node1')).certified.height === Number(parent.finalized.number))
    await net.kill('signer1', 'SIGTERM')
    net.start('signer1', building)
    net.start('engine0')
    await receipt(keccak256(raw))
    assert.equal(await hashAt(Number(parent.finalized.number)), parent.finalized.hash)
  })

  it('takes no block from a geth that has some when a new chain begins, and carries on from them when it is told to', async () => {
    await net.kill('signer1', 'SIGTERM')
    const last = await head(net.processes.geth1.rpc)
    const { signer, carries } = await startChain('third', 85)
    signer.push(...['--jwt-secret', '--engine', '--http', '--inbox'].flatMap(flag => [flag, flagOf('signer1', flag)]))
    net.start('third-signer', signer)
    await until(() => fs.readFileSync(at('third-signer.log'), 'utf8').includes(`--first-block ${last + 1}`))
    await net.kill('third-signer', 'SIGTERM')
    net.start('third-signer', [...signer, '--first-block', last + 1])
    await carries(1, last + 1)
  })
})

describe('a lone signer whose geth is down and has lost its disk', () => {
  onDevnet('--signers', 1)

  it('offers again the transactions of blocks that a forced record voids meanwhile', async () => {
    await until(async () => await head() >= 2)
    const hash = await pay()
    const old = await receipt(hash)
    await net.kill('geth1')
    await net.kill('signer1', 'SIGTERM')
    for (const name of fs.readdirSync(at('signers/signer1'))) { // as if the payment had long been forgotten
      if (name.startsWith('kept-')) fs.truncateSync(at('signers/signer1/' + name))
    }
    fs.rmSync(at('nodes/geth1'), { recursive: true })
    await run('geth', 'init', '--datadir', at('nodes/geth1'), '--state.scheme', 'hash', net.ethereum)
    net.start('signer1')
    const [key, record] = [at('keys/sequencer/second.key'), at('second.json')]
    await run('tessel', 'keygen', key)
    fs.writeFileSync(record, await run('tessel', 'rules', 'new', '--genesis', net.genesis, '--datadir', at('nodes/node1'), '--sequencer', `${Number(old.blockNumber)}:${key}`))
    for (const holder of ['rules0', 'rules1']) await run('tessel', 'rules', 'sign', record, '--key', at(`keys/${holder}.key`))
    await until(() => run('tessel', 'rules', 'submit', record, '--dir', at('signers/signer1/journal'), '--force'))
    net.start('geth1')
    await until(async () => (await receipt(hash)).blockHash !== old.blockHash)
  })
})

describe('a lone signer whose key is stolen', () => {
  onDevnet('--signers', 1)

  it("stays beside the thief's blocks until it is overruled", async () => {
    await net.kill('signer1', 'SIGTERM')
    const [{ pid }, { command }] = [net.start('signer1'), net.processes.signer1] // for its log
    const tip = async () => (await statusOf('node1')).head
    await receipt(await pay())
    process.kill(pid, 'SIGSTOP')
    const last = await tip()
    try {
      net.start('thief', [...command, '--dir', at('signers/thief'), '--inbox', '127.0.0.1:0', '--metrics', '127.0.0.1:0'])
      await until(async () => (await tip()).height > last.height + 2)
      await net.kill('thief', 'SIGTERM')
    } finally {
      process.kill(pid, 'SIGCONT')
    }
    const stolen = await tip()
    const refusals = () => fs.readFileSync(at('signer1.log'), 'utf8').split('tessel group overrule').length - 1
    await until(async () => refusals() >= 2 || (await tip()).height > stolen.height + 1)
    assert(refusals() >= 2, "it has carried on from the thief's blocks")
    const before = await hashAt(stolen.height, net.processes.geth0.rpc)
    await net.kill('signer1', 'SIGTERM')
    net.start('signer1', [...command, '--overrule', stolen.hash])
    await until(async () => ![undefined, before].includes(await hashAt(stolen.height, net.processes.geth0.rpc)))
  })
})
