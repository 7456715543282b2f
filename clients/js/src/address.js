// An address is { key, ip, port }. On the wire it is those three, joined.
import { publicKeyFromRaw } from '@libp2p/crypto/keys'
import { peerIdFromPublicKey, peerIdFromString } from '@libp2p/peer-id'
import { multiaddr } from '@multiformats/multiaddr'
import { check, uint } from './bytes.js'

export const peerIdOf = address => peerIdFromPublicKey(publicKeyFromRaw(address.key))
export const familyOf = address => address.ip.includes(':') ? 6 : 4

export function scopeOf ({ ip }) {
  if (ip.startsWith('127.')) return 'loopback'
  return /^(10|192\.168|172\.(1[6-9]|2\d|3[01]))\./.test(ip) ? 'private' : 'public'
}

export function decodeAddress (bytes) {
  check(bytes.length === 38 || bytes.length === 50, 'an address has 38 or 50 bytes')
  const ip = bytes.subarray(32, -2)
  return {
    key: bytes.subarray(0, 32),
    ip: ip.length === 4 ? ip.join('.') : ip.toString('hex').match(/..../g).join(':'),
    port: bytes.readUInt16BE(bytes.length - 2)
  }
}

export function encodeIPv4Address ({ key, ip, port }) {
  return Buffer.concat([key, Buffer.from(ip.split('.').map(Number)), uint(2, port)])
}

// Takes a node's multiaddr for either transport, since both share a port.
export function parseAddress (text) {
  const parts = multiaddr(text).getComponents()
  const [ip, port, id] = [parts[0], parts[1], parts.at(-1)].map(part => part.value)
  return { key: Buffer.from(peerIdFromString(id).publicKey.raw), ip, port: Number(port) }
}

export function tcpMultiaddr (address) {
  return multiaddr(`/ip${familyOf(address)}/${address.ip}/tcp/${address.port}/p2p/${peerIdOf(address)}`)
}
