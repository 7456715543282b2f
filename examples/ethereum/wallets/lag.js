// Times 30 blocks, from their signing until a follower has announced each and answered a read at it. All must run on this machine.
// Usage: node lag.js SEQUENCER_URL NODE_URL FOLLOWER_URL TRANSFERS_A_BLOCK
import { createPublicClient, toHex, webSocket } from 'viem'
import { privateKeyToAddress } from 'viem/accounts'
import { call, faucetKey } from './rollup.js'

const [sequencer, node, follower, transfers] = process.argv.slice(2)
const client = createPublicClient({ transport: webSocket(follower.replace('http', 'ws')) })
const from = privateKeyToAddress(faucetKey)
const lags = []
let nonce = Number(await call(sequencer, 'eth_getTransactionCount', from, 'pending'))

async function signedAt (number) {
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method: 'tessel_getHeader', params: { block: Number(number) + 1 } })
  return (await (await fetch(node, { method: 'POST', body })).json()).result.time
}

function fillPool () {
  const transfer = () => ({ from, to: toHex(crypto.getRandomValues(new Uint8Array(20))), value: '0x1', gas: toHex(21_000), gasPrice: toHex(1e12), nonce: toHex(nonce++) })
  const batch = Array.from({ length: transfers }, (_, id) => ({ jsonrpc: '2.0', id, method: 'eth_sendTransaction', params: [transfer()] }))
  return fetch(sequencer, { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(batch) })
}

client.watchBlockNumber({
  async onBlockNumber (blockNumber) {
    await client.getBalance({ address: from, blockNumber })
    lags.push(Date.now() - await signedAt(blockNumber))
    if (lags.length === 30) {
      lags.sort((a, b) => a - b)
      console.log(`median ${lags[15]} ms, worst ${lags[29]} ms; the last block had ${await client.getBlockTransactionCount({ blockNumber })} transactions`)
      process.exit()
    }
    await fillPool()
  }
})
