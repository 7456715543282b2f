import { NodeError } from './errors.js'

// Above anything that an honest node sends for one call.
const MAX_REPLY_BYTES = 32 << 20

function atMost (left) {
  return new TransformStream({
    transform (chunk, stream) {
      left -= chunk.length
      if (left < 0) throw new Error('the reply is too long')
      stream.enqueue(chunk)
    }
  })
}

// The deadline ends the call. It is the caller's own signal, if there is one, whose reason is then thrown.
export async function call ({ url, fetch = globalThis.fetch, signal, deadline }, method, params) {
  let response, reply
  try {
    response = await fetch(url, { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }), signal: deadline })
    reply = await new Response(response.body.pipeThrough(atMost(MAX_REPLY_BYTES))).json()
  } catch (cause) {
    signal?.throwIfAborted()
    if (deadline.aborted) throw new NodeError('the node has not answered in time', { cause })
    if (!response) throw new NodeError("cannot reach the node; a browser also needs the page's origin in the node's --rpc-origin", { cause })
  }
  if (Number.isInteger(reply?.error?.code) && typeof reply.error.message === 'string') throw new NodeError(reply.error.message, { code: reply.error.code })
  if (reply?.result === undefined) throw new NodeError(`the server did not answer as a node does: HTTP ${response.status}`)
  return reply.result
}
