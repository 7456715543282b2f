// The table of greatest lengths in docs/protocol/README.md, and frames that reach them.
import { readFileSync } from 'node:fs'
import protobuf from 'protobufjs'
import { encodeFrame } from '../src/wire.js'

const UNKNOWN_FIELD = 15 << 3 // a varint, with a number above any in use

// Returns [name, length] for each message.
export function publishedLimits () {
  const page = readFileSync(new URL('../../../docs/protocol/README.md', import.meta.url), 'utf8')
  return [...page.matchAll(/^\| ([\d,]+) \| (`[A-Z][^|]*) \|/gm)]
    .flatMap(([, length, names]) => names.match(/\w+/g).map(name => [name, Number(length.replaceAll(',', ''))]))
}

export function paddedFrame (name, fields, length) {
  const { streamName, frame } = encodeFrame(name, fields)
  const message = protobuf.Reader.create(frame).bytes()
  const odd = Buffer.from((length - message.length) % 2 ? [UNKNOWN_FIELD, 0x80, 1] : [])
  const even = Buffer.alloc(length - message.length - odd.length, Buffer.of(UNKNOWN_FIELD, 1))
  return { streamName, frame: protobuf.Writer.create().bytes(Buffer.concat([message, odd, even])).finish() }
}
