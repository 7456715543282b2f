// Frames. The messages, with their kinds and streams, come from the specification's own schema.
import { readFileSync } from 'node:fs'
import * as lengthPrefixed from 'it-length-prefixed'
import protobuf from 'protobufjs'
import { check } from './bytes.js'

export const STREAMS = ['control', 'live', 'bulk']
export const protocolOf = streamName => `/tessel/${streamName}/2`

const MAX_MESSAGE_BYTES = 4 << 20

const schema = readFileSync(new URL('../../../docs/protocol/tessel.proto', import.meta.url), 'utf8')
const { root } = protobuf.parse(schema)
const messages = [...schema.matchAll(/^\/\/ (\d+), (\w+).*\nmessage (\w+)/gm)]
  .map(([, kind, streamName, name]) => ({ kind: Number(kind), streamName, name, type: root.lookupType(name) }))

export function encodeFrame (name, fields) {
  const { kind, streamName, type } = messages.find(m => m.name === name)
  const message = Buffer.concat([Buffer.of(kind), type.encode(type.fromObject(fields)).finish()])
  return { streamName, frame: Buffer.from(lengthPrefixed.encode.single(message).subarray()) }
}

// Yields [name, fields] for each message of a known kind. 64-bit fields are BigInts.
export async function * decodeFrames (streamName, source) {
  for await (const frame of lengthPrefixed.decode(source, { maxDataLength: MAX_MESSAGE_BYTES })) {
    const bytes = Buffer.from(frame.subarray())
    check(bytes.length > 0, 'an empty frame')
    const known = messages.find(m => m.kind === bytes[0])
    if (!known) continue
    check(known.streamName === streamName, `${known.name} in the ${streamName} stream`)
    yield [known.name, known.type.toObject(known.type.decode(bytes.subarray(1)), { longs: BigInt, defaults: true })]
  }
}
