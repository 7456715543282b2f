// Joins js-libp2p to the rest. The client only dials, over TCP.
import { BlockList } from 'node:net'
import './node20.js'
import { noise } from '@libp2p/noise'
import { tcp } from '@libp2p/tcp'
import { yamux } from '@libp2p/yamux'
import { createLibp2p } from 'libp2p'
import { encodeIPv4Address, familyOf, peerIdOf, scopeOf, tcpMultiaddr } from './address.js'
import { check } from './bytes.js'
import { Follower } from './follower.js'
import { Peer } from './peer.js'
import { STREAMS, protocolOf } from './wire.js'

const MAX_ADDRESSES = 64

export class Client {
  #allowed = new BlockList()
  #peers = new Map()
  #libp2p

  // Peers choose the addresses that we learn, so nothing outside allowNet, a CIDR, is dialled.
  static async start (genesis, allowNet) {
    const client = new Client()
    client.genesis = genesis
    client.follower = new Follower(genesis)
    const [ip, bits] = allowNet.split('/')
    client.#allowed.addSubnet(ip, Number(bits), `ipv${familyOf({ ip })}`)
    client.#libp2p = await createLibp2p({
      transports: [tcp()],
      connectionEncrypters: [noise()],
      streamMuxers: [yamux()],
      // It would keep trying libp2p's ping, which nodes decline.
      connectionMonitor: { enabled: false }
    })
    for (const streamName of STREAMS) {
      await client.#libp2p.handle(protocolOf(streamName), (stream, connection) => {
        client.#peers.get(connection.remotePeer.toString())?.read(streamName, stream)
      })
    }
    return client
  }

  get id () { return this.#libp2p.peerId.toString() }

  mayDial (address) { return this.#allowed.check(address.ip, `ipv${familyOf(address)}`) }

  // Connects and opens the streams, but says nothing.
  async dial (address) {
    check(this.mayDial(address), `${address.ip} is outside the allowed network`)
    // The node may open its streams before the dial returns, so their reader must exist first.
    const peer = new Peer(this.genesis, address)
    this.#peers.set(peerIdOf(address).toString(), peer)
    await peer.open(await this.#libp2p.dial(tcpMultiaddr(address)))
    return peer
  }

  async join (address) {
    const peer = await this.dial(address)
    this.follower.watch(peer)
    peer.on('GetAddresses', ({ near }) => peer.send('Addresses', { near, list: near ? [] : this.#addressesFor(peer) }))
    try {
      await peer.greet()
    } catch (error) {
      peer.fail(error)
      throw error
    }
    return peer
  }

  // Only nodes that we have reached ourselves, and only those as local as the asker.
  #addressesFor (asker) {
    return [...this.#peers.values()]
      .filter(peer => peer !== asker && peer.listens && scopeOf(peer.address) === scopeOf(asker.address))
      .filter(peer => familyOf(peer.address) === 4)
      .slice(0, MAX_ADDRESSES)
      .map(peer => encodeIPv4Address(peer.address))
  }

  async stop () {
    await Promise.allSettled([...this.#peers.values()].map(peer => peer.leave()))
    await this.#libp2p.stop()
  }
}
