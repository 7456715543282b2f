// Follows a chain, and prints each new block once its body and diff are verified.
import { readFileSync } from 'node:fs'
import { parseAddress } from './src/address.js'
import { toHex } from './src/bytes.js'
import { Genesis } from './src/chain.js'
import { Client } from './src/client.js'

const [genesisFile, multiaddr, allowNet = '127.0.0.0/8'] = process.argv.slice(2)
if (!multiaddr) {
  console.error('usage: node follow.js GENESIS.json MULTIADDR [ALLOWED-CIDR]')
  process.exit(2)
}

const client = await Client.start(new Genesis(JSON.parse(readFileSync(genesisFile))), allowNet)
const peer = await client.join(parseAddress(multiaddr))
peer.ended.addEventListener('abort', () => {
  console.error(`disconnected: ${peer.ended.reason.message}`)
  process.exit(1)
})
client.follower.on('head', head => peer.block(head).then(
  block => console.log(`block ${head.height} ${toHex(head.hash)}: ${block.transactions.length} transactions, ${block.writes.length} writes`),
  error => console.error(`block ${head.height}: ${error.message}`)
))
for (const { ip, port } of await peer.addresses()) console.log(`the peer knows ${ip} port ${port}`)
