// The same wallet twice, in viem and in ethers. Each knows one URL.
import * as ethers from 'ethers'
import * as viem from 'viem'
import { privateKeyToAccount } from 'viem/accounts'
import { faucetKey } from './devnet.js'

const abi = viem.parseAbi(['function get() view returns (uint256)', 'function set(uint256 value)', 'event Set(uint256 value)'])

const runtime = viem.concat([
  '0x36600410600f57', // with an argument, jump to set
  '0x5f545f5260205ff3', // get: return slot 0
  '0x5b600435805f555f527f', viem.toEventSelector('Set(uint256)'), '0x60205fa100' // set: store the argument, and log it
])
const bytecode = viem.concat(['0x60', viem.toHex(viem.size(runtime)), '0x8060095f395ff3', runtime]) // which returns the runtime

const pollingInterval = 100
const webSocketOf = url => url.replace('http', 'ws')

export async function withViem (url) {
  const account = privateKeyToAccount(faucetKey)
  const chain = viem.defineChain({ id: 1337, name: 'example', nativeCurrency: { name: 'Ether', symbol: 'ETH', decimals: 18 }, rpcUrls: { default: { http: [url] } } })
  const client = viem.createWalletClient({ account, chain, pollingInterval, transport: viem.http(url, { timeout: 60_000 }) }).extend(viem.publicActions)
  const subscriber = viem.createPublicClient({ chain, transport: viem.webSocket(webSocketOf(url)) })
  let address
  return {
    async deploy () {
      const hash = await client.deployContract({ abi, bytecode })
      address = (await client.waitForTransactionReceipt({ hash })).contractAddress
    },
    set: (value, nonce) => client.writeContract({ address, abi, functionName: 'set', args: [value], nonce }),
    pay: () => client.sendTransaction({ to: account.address, value: 1n }),
    get: blockNumber => client.readContract({ address, abi, functionName: 'get', blockNumber: blockNumber && BigInt(blockNumber) }),
    nextNonce: () => client.getTransactionCount({ address: account.address, blockTag: 'pending' }),
    async receipt (hash) {
      const { status, blockNumber, blockHash } = await client.waitForTransactionReceipt({ hash })
      return { succeeded: status === 'success', number: Number(blockNumber), blockHash }
    },
    logs: async () => (await client.getContractEvents({ address, abi, fromBlock: 0n })).map(log => log.args.value),
    watchHeads: onNumber => subscriber.watchBlockNumber({ onBlockNumber: number => onNumber(Number(number)) })
  }
}

// This one reads by HTTP, in batches, and sends by WebSocket.
export async function withEthers (url) {
  const options = { pollingInterval, cacheTimeout: -1 } // its cache would outlast a block of this chain
  const reader = new ethers.JsonRpcProvider(url, undefined, options)
  const socket = new ethers.WebSocketProvider(webSocketOf(url), undefined, options)
  const wallet = new ethers.Wallet(faucetKey, socket)
  let contract
  return {
    async deploy () {
      contract = await new ethers.ContractFactory(abi, bytecode, wallet).deploy()
      await contract.waitForDeployment()
    },
    set: async (value, nonce) => (await contract.set(value, { nonce })).hash,
    pay: async () => (await wallet.sendTransaction({ to: wallet.address, value: 1n })).hash,
    get: blockTag => contract.connect(reader).get({ blockTag }),
    nextNonce: () => reader.getTransactionCount(wallet.address, 'pending'),
    async receipt (hash) {
      const { status, blockNumber, blockHash } = await reader.waitForTransaction(hash)
      return { succeeded: status === 1, number: blockNumber, blockHash }
    },
    logs: async () => (await contract.connect(reader).queryFilter('Set')).map(log => log.args.value),
    watchHeads: onNumber => socket.on('block', onNumber)
  }
}
