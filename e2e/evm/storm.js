// Wallets send transfers and ERC-20 calls through one provider while the chain's parts fail. This only records; judge.js judges.
import { once } from 'node:events'
import http from 'node:http'
import { json } from 'node:stream/consumers'
import { setTimeout as sleep, setImmediate as breathe } from 'node:timers/promises'
import * as ethers from 'ethers'
import * as viem from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { call, faucetKey, isReady, run, startDevnet, until } from './devnet.js'
import * as token from './token.js'

const chainId = 1337
const rate = Number(process.env.RATE ?? 500) // a second
const [senderCount, payeeCount, seconds, finalityLag] = [200, 300, 24, 15]
const mostUnanswered = 4 // of one wallet's transactions
const fees = { maxFeePerGas: 10n ** 11n, maxPriorityFeePerGas: 10n ** 9n }
const faucet = privateKeyToAccount(faucetKey)
const tokenAddress = viem.getContractAddress({ from: faucet.address, nonce: 0n })
const transfer = (to, amount) => ({ to: tokenAddress, gas: 60_000n, data: viem.encodeFunctionData({ abi: token.abi, functionName: 'transfer', args: [to, amount] }) })
const hashOf = (...parts) => viem.keccak256(viem.toHex(parts.join()))
const now = () => Math.round(performance.now())

// viem's own transport uses fetch, which at this rate would take a core from the chain.
const agent = new http.Agent({ keepAlive: true })
const transportTo = url => viem.custom({
  async request (asked) {
    const [response] = await once(http.request(url, { method: 'POST', agent, headers: { 'content-type': 'application/json' } }).end(JSON.stringify({ jsonrpc: '2.0', id: 1, ...asked })), 'response')
    const { result, error } = await json(response)
    if (error) throw error
    return result
  }
}, { retryCount: 0 })

function viemWallet (key) {
  const account = privateKeyToAccount(key)
  let client
  return {
    address: account.address,
    connect: url => { client = viem.createPublicClient({ transport: transportTo(url) }) },
    sign: fields => account.signTransaction({ chainId, ...fees, ...fields }),
    send: serializedTransaction => client.sendRawTransaction({ serializedTransaction }).catch(error => { throw error.walk() }),
    receipt: hash => client.getTransactionReceipt({ hash }).then(r => ({ block: r.blockHash, number: Number(r.blockNumber), index: r.transactionIndex, succeeded: r.status === 'success' }))
  }
}

function ethersWallet (key) {
  const wallet = new ethers.Wallet(key)
  let provider
  return {
    address: wallet.address,
    connect: url => { provider = new ethers.JsonRpcProvider(url, chainId, { staticNetwork: true, batchMaxCount: 1, cacheTimeout: -1 }) },
    sign: ({ gas, ...fields }) => wallet.signTransaction({ chainId, type: 2, gasLimit: gas, ...fees, ...fields }),
    send: raw => provider.send('eth_sendRawTransaction', [raw]).catch(error => { throw error.error ?? error.info?.error ?? error }),
    receipt: hash => provider.getTransactionReceipt(hash).then(r => ({ block: r.blockHash, number: r.blockNumber, index: r.index, succeeded: r.status === 1 }))
  }
}

// Signs all beforehand, which would otherwise take a core. The busiest sender has 7% of the traffic, and the idlest 0.25%.
async function plan (seed, wallets) {
  const transactions = []
  for (let i = 0; i < rate * seconds; i++) {
    const draws = viem.toBytes(hashOf(seed, i))
    const draw = k => (draws[2 * k] * 256 + draws[2 * k + 1]) / 65536
    const sender = Math.floor(draw(0) ** 2 * senderCount)
    const payee = hashOf(seed, 'payee', Math.floor(draw(1) * payeeCount)).slice(0, 42)
    const [wallet, amount, isToken] = [wallets[sender], 1 + draws[8], draw(2) < 0.5]
    const raw = await wallet.sign({ nonce: wallet.queue.length, ...isToken ? transfer(payee, BigInt(amount)) : { to: payee, value: BigInt(amount), gas: 21_000n } })
    transactions.push({ hash: viem.keccak256(raw), sender, payee, amount, isToken, tries: [] })
    wallet.queue.push({ i, raw })
    if (i % 100 === 0) await breathe()
  }
  return transactions
}

async function fund (url, wallets) {
  const all = [{ data: token.bytecode, gas: 200_000n }, ...wallets.flatMap(({ address }) => [{ to: address, value: 10n ** 20n, gas: 21_000n }, transfer(address, 10n ** 9n)])]
  const raws = await Promise.all(all.map((fields, nonce) => faucet.signTransaction({ chainId, ...fees, nonce, ...fields })))
  const wallet = viemWallet(faucetKey)
  wallet.connect(url)
  await Promise.all([0, 1, 2, 3].map(async lane => {
    for (let i = lane; i < raws.length; i += 4) await send(wallet, raws[i], [])
  }))
  await until(() => call(url, 'eth_getTransactionReceipt', viem.keccak256(raws.at(-1))))
}

// Sends the same bytes again until there is a verdict, and never after that.
async function send (wallet, raw, tries) {
  for (const deadline = now() + 120_000; now() < deadline; await sleep(100)) {
    const attempt = { asked: now() }
    await wallet.send(raw).then(hash => { attempt.hash = hash }, error => { attempt.error = { code: error.code, message: error.message } })
    tries.push({ ...attempt, answered: now() })
    if (![-32001, -32005, -32006].includes(attempt.error?.code)) return
  }
}

// Reads each block's receipts from the provider, as an indexer does.
async function observe (url, record, stopped) {
  const seen = new Set()
  const read = async tag => {
    const asked = now()
    const head = await call(url, 'eth_getBlockByNumber', tag, false)
    if (seen.has(head.hash) || Number(head.number) === 0) return
    const receipts = await call(url, 'eth_getBlockReceipts', head.hash)
    if (!seen.has(head.parentHash)) await read(viem.toHex(head.number - 1))
    seen.add(head.hash)
    const answered = now()
    record.blocks.push({ hash: head.hash, number: Number(head.number), asked, answered })
    for (const r of receipts) {
      record.receipts.push({ hash: r.transactionHash, block: r.blockHash, number: Number(r.blockNumber), index: Number(r.transactionIndex), succeeded: r.status === '0x1', asked, answered })
    }
  }
  for (let last; !stopped(); await sleep(20)) {
    await call(url, 'eth_blockNumber').then(async number => { // a refusal is no answer, and so no wrong one
      if (number !== last) await read(number)
      last = number
    }).catch(() => {})
  }
}

function faultsOf (net, record) {
  const machine = site => ['signer', 'node', 'geth'].map(kind => kind + site)
  return {
    async leader () {
      const names = machine(await net.leader())
      await Promise.all(names.map(name => net.kill(name)))
      await sleep(1500)
      names.forEach(name => net.start(name))
      await net.recovered()
    },
    // On a slow machine the load may have paused, and an election may get in the way. Exactly one unwind must take place.
    async reorg () {
      const standby = net.processes['signer' + (await net.leader() % net.sites.length + 1)]
      const head = async () => Number(await call(net.url, 'eth_blockNumber'))
      for (let tries = 1; ; tries++) {
        const loaded = await until(async () => {
          const [top, last] = [await head(), record.receipts.at(-1)]
          record.unwoundTo = Math.min(top - 3, last.number - 1)
          return top - record.unwoundTo <= (tries === 1 ? 3 : 10) && last // the load goes on only at the first try
        })
        const failure = await run('tessel-signer', 'unwind', record.unwoundTo, '--dir', standby.datadir).then(() => {}, error => error)
        if (!failure) return
        if (tries === 3 || !/nothing was unwound|does not lead|may have been unwound/.test(failure.stderr)) throw failure
        await net.recovered()
        if (/may have been unwound/.test(failure.stderr)) {
          const top = Math.max(...await Promise.all(net.sites.map(site => call(net.processes['geth' + site].rpc, 'eth_blockNumber'))))
          await until(async () => await head() > top + 1)
          if ((await until(() => call(net.url, 'eth_getBlockByNumber', viem.toHex(loaded.number), false))).hash !== loaded.block) return
        }
      }
    },
    async leadersGeth () {
      const name = 'geth' + await net.leader()
      await net.kill(name)
      net.start(name)
      await sleep(1000)
      await net.recovered()
    },
    async providersGeth () {
      await net.kill('geth0')
      net.start('geth0')
    },
    async newProvider () { record.newProvider = await net.addProvider() }
  }
}

// What the chain is in the end, by the provider that has executed it from nothing.
async function readOutcome (net, record) {
  const url = record.newProvider
  const head = await until(async () => await isReady(url) && await call(net.url, 'eth_blockNumber'))
  const hashAt = async from => (await until(() => call(from, 'eth_getBlockByNumber', head, false))).hash
  const signers = net.sites.map(site => net.processes['geth' + site].rpc)
  const outcome = { heads: await Promise.all([url, net.url, ...signers].map(hashAt)), chain: [], balances: {}, signed: [] }
  const ask = (...args) => until(() => call(url, ...args))
  for (let number = 0; number <= head; number++) {
    const { hash } = await ask('eth_getBlockByNumber', viem.toHex(number), false)
    outcome.chain.push({ hash, transactions: (await ask('eth_getBlockReceipts', hash)).map(r => ({ hash: r.transactionHash, succeeded: r.status === '0x1' })) })
  }
  for (const payee of new Set(record.transactions.map(t => t.payee))) {
    const data = viem.encodeFunctionData({ abi: token.abi, functionName: 'balanceOf', args: [payee] })
    outcome.balances[payee] = (await Promise.all([ask('eth_getBalance', payee, head), ask('eth_call', { to: tokenAddress, data }, head)])).map(Number)
  }
  const shown = [...record.blocks, ...record.receipts.map(r => ({ number: r.number, hash: r.block }))]
  const left = new Set(shown.filter(b => outcome.chain[b.number]?.hash !== b.hash).map(b => b.hash))
  for (const hash of left) { // a signer's geth keeps the blocks that it has left
    const block = (await Promise.all(signers.map(from => call(from, 'eth_getBlockByHash', hash, false)))).find(Boolean)
    if (!block) continue
    outcome.signed.push({ hash, parent: block.parentHash, number: Number(block.number), transactions: block.transactions })
    if (outcome.chain[block.number - 1]?.hash !== block.parentHash) left.add(block.parentHash) // which a slow observer has missed
  }
  const final = await until(async () => { const block = await call(url, 'eth_getBlockByNumber', 'finalized', false); return block.number > record.unwoundTo && block })
  return { ...outcome, final: { number: Number(final.number), hash: final.hash } }
}

export async function storm (seed, keep) {
  const wallets = Array.from({ length: senderCount }, (_, i) => ({ ...(i % 2 ? ethersWallet : viemWallet)(hashOf(seed, 'key', i)), queue: [] }))
  const [net, transactions] = await Promise.all([startDevnet('--finality-lag', finalityLag), plan(seed, wallets)])
  const record = { seed, rate, transactions, blocks: [], receipts: [], faults: [], dir: net.dir }
  let ended = false
  try {
    wallets.forEach(wallet => wallet.connect(net.url))
    await net.recovered()
    await fund(net.url, wallets)
    const observing = observe(net.url, record, () => ended)
    const began = now()
    const dueAt = i => began + i * 1000 / rate

    // Each fault has its second, and waits for the group to recover from the last. On a slow machine the load waits for it in turn.
    const schedule = { leader: 4, reorg: 10, leadersGeth: 15, providersGeth: 19, newProvider: 22 }
    const faults = faultsOf(net, record)
    const causing = (async () => {
      for (const [name, second] of Object.entries(schedule)) {
        await sleep(began + second * 1000 - now())
        record.faults.push({ name, at: now() })
        await faults[name]()
      }
    })()
    const isHeld = i => i / rate > Object.values(schedule)[record.faults.length] + 1
    const asking = []
    const sendInTurn = async wallet => {
      while (wallet.queue.length > 0) {
        const { i, raw } = wallet.queue.shift()
        const t = transactions[i]
        await sleep(dueAt(i) - now())
        if (isHeld(i)) await until(() => !isHeld(i))
        t.due = dueAt(i)
        await send(wallet, raw, t.tries)
        if (i % 100 === 0) asking.push(askForReceipt(wallet, t.hash, record, () => ended))
      }
    }
    await Promise.all([causing, ...wallets.flatMap(wallet => Array.from({ length: mostUnanswered }, () => sendInTurn(wallet)))])

    // A lost transaction shows as five blocks in a row that are empty while some wait.
    const blockOf = () => new Map(record.receipts.map(r => [r.hash, r.number]))
    const top = await until(() => call(net.url, 'eth_blockNumber'))
    await until(() => {
      const numbers = blockOf()
      const [last, head] = [Math.max(top, record.receipts.at(-1).number), record.blocks.at(-1).number]
      return transactions.every(t => numbers.has(t.hash)) || head >= last + 5
    })
    ended = true
    await Promise.all([observing, ...asking])
    record.outcome = await readOutcome(net, record)
    return record
  } finally {
    ended = true
    await net.stop(!record.outcome || keep(record))
  }
}

async function askForReceipt (wallet, hash, record, stopped) {
  for (let found; !found && !stopped();) {
    await sleep(250)
    const asked = now()
    found = await wallet.receipt(hash).catch(() => {})
    if (found) record.receipts.push({ hash, ...found, asked, answered: now() })
  }
}
