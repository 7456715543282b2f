// Hashes, signatures and big-endian fields. Bytes are Buffers throughout.
import { createHash, createPublicKey, verify } from 'node:crypto'

export const ZERO_HASH = Buffer.alloc(32)

export const fromHex = text => Buffer.from(text.replace(/^0x/, ''), 'hex')
export const toHex = bytes => '0x' + bytes.toString('hex')

export function sha256 (...parts) {
  return parts.reduce((hash, part) => hash.update(part), createHash('sha256')).digest()
}

export function signedBy (publicKey, message, signature) {
  const key = createPublicKey({ format: 'jwk', key: { kty: 'OKP', crv: 'Ed25519', x: publicKey.toString('base64url') } })
  return verify(null, message, key, signature)
}

export function check (holds, problem) {
  if (!holds) throw new Error(problem)
}

export function uint (size, value) {
  return fromHex(value.toString(16).padStart(2 * size, '0'))
}

export class Reader {
  constructor (bytes) { this.rest = bytes }

  get done () { return this.rest.length === 0 }

  bytes (size) {
    check(size <= this.rest.length, 'a field runs past the end')
    const field = this.rest.subarray(0, size)
    this.rest = this.rest.subarray(size)
    return field
  }

  uint (size) { return this.bytes(size).readUIntBE(0, size) }

  uint64 () { return this.bytes(8).readBigUInt64BE() }
}
