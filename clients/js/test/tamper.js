import assert from 'node:assert/strict'

export function flipped (bytes, at) {
  const copy = Buffer.from(bytes)
  copy[at] ^= 1
  return copy
}

// The bytes must pass, and must fail with a bit flipped anywhere: in each byte, or in 512 spread over long ones.
export function assertEveryByteCounts (bytes, verify) {
  verify(bytes)
  for (let at = 0; at < bytes.length; at += Math.ceil(bytes.length / 512)) {
    assert.throws(() => verify(flipped(bytes, at)), { name: 'Error' }, `byte ${at} was not checked`)
  }
}
