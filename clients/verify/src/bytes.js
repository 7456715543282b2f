// Hex, big-endian fields, and the two things that WebCrypto does for us.
import { check } from './errors.js'

export const ZERO_HASH = new Uint8Array(32)

export const isHex = (text, size) => typeof text === 'string' && /^0x[0-9a-fA-F]*$/.test(text) && (size ? text.length === 2 + 2 * size : text.length % 2 === 0)

export function fromHex (text) {
  check(isHex(text), 'a field is not hex')
  return new Uint8Array(text.length / 2 - 1).map((_, i) => parseInt(text.slice(2 * i + 2, 2 * i + 4), 16))
}

export const toHex = bytes => bytes.reduce((text, byte) => text + byte.toString(16).padStart(2, '0'), '0x')

export const ascii = text => new TextEncoder().encode(text)

export const uint = (size, value) => fromHex('0x' + value.toString(16).padStart(2 * size, '0'))

export const equal = (a, b) => a.length === b.length && a.every((byte, i) => byte === b[i])

export function concat (...parts) {
  const joined = new Uint8Array(parts.reduce((size, part) => size + part.length, 0))
  let offset = 0
  for (const part of parts) {
    joined.set(part, offset)
    offset += part.length
  }
  return joined
}

export const sha256 = async (...parts) => new Uint8Array(await crypto.subtle.digest('SHA-256', concat(...parts)))

// The Ed25519 points whose order divides 8, without their sign bit. Some runtimes let anybody sign for them.
const SMALL_ORDER = [
  '00'.repeat(32), '01' + '00'.repeat(31), ...['ec', 'ed', 'ee'].map(low => low + 'ff'.repeat(30) + '7f'),
  '26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05', 'c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a'
]

/** @type {(bytes: Uint8Array) => Promise<CryptoKey | null>} Null stands for a key under which no signature is good. */
export const importKey = async bytes => SMALL_ORDER.includes(toHex(bytes.map((byte, i) => i === 31 ? byte & 0x7f : byte)).slice(2))
  ? null
  : crypto.subtle.importKey('raw', bytes, 'Ed25519', false, ['verify'])

export const isSignedBy = async (key, message, signature) => key !== null && crypto.subtle.verify('Ed25519', key, signature, message)

export class Reader {
  constructor (bytes) { this.rest = bytes }

  bytes (size) {
    check(size <= this.rest.length, 'a field runs past the end')
    const field = this.rest.subarray(0, size)
    this.rest = this.rest.subarray(size)
    return field
  }

  hash () { return toHex(this.bytes(32)) }

  bigint () { return BigInt(toHex(this.bytes(8))) }

  number () {
    const value = Number(this.bigint())
    check(Number.isSafeInteger(value), 'a height or a time is too large')
    return value
  }

  // Protobuf's, of up to 28 bits.
  varint () {
    let value = 0
    for (let shift = 0, byte = 0x80; byte >= 0x80; shift += 7) {
      check(shift < 28, 'a number is too long')
      byte = this.bytes(1)[0]
      value |= (byte & 0x7f) << shift
    }
    return value
  }
}
