// Builds the node, and runs a devnet on loopback for the length of a test.
import { execFileSync, spawn } from 'node:child_process'
import { once } from 'node:events'
import { mkdtempSync, readFileSync, rmSync } from 'node:fs'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'

// Returns the first truthy result. An exception counts as "not yet".
export async function until (what, condition) {
  let cause
  for (const deadline = Date.now() + 60_000; Date.now() < deadline; await sleep(50)) {
    try {
      const result = await condition()
      if (result) return result
    } catch (error) {
      cause = error
    }
  }
  throw new Error(`gave up waiting until ${what}`, { cause })
}

export async function call ({ rpc }, method, params) {
  const response = await fetch(rpc, { method: 'POST', body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }) })
  const { result, error } = await response.json()
  if (error) throw new Error(`${method}: ${error.message}`)
  return result
}

export async function startDevnet (t, flags) {
  const scratch = mkdtempSync(join(tmpdir(), 'tessel-js-'))
  const program = join(scratch, 'tessel')
  const dir = join(scratch, 'devnet')
  let stop = async () => {}
  t.after(async () => {
    await stop()
    rmSync(scratch, { recursive: true })
  })

  execFileSync('go', ['build', '-o', program, './cmd/tessel'], { cwd: new URL('../../..', import.meta.url) })
  const child = spawn(program, ['devnet', '--dir', dir, ...flags], { stdio: ['ignore', 'ignore', 'inherit'] })
  const exited = once(child, 'exit')
  stop = () => { child.kill(); return exited }

  const devnet = await until('the devnet listens', () => JSON.parse(readFileSync(join(dir, 'devnet.json'))))
  for (const node of devnet.nodes) {
    await until('a node is live and has met the others', async () => {
      const { state, peers, addresses } = await call(node, 'tessel_status')
      node.multiaddr = addresses[0]
      return state === 'live' && peers.inbound + peers.outbound >= devnet.nodes.length
    })
    node.peers = () => JSON.parse(execFileSync(program, ['peers', '--json', '--datadir', node.datadir]))
  }
  return { ...devnet, genesisFile: devnet.genesis, genesis: JSON.parse(readFileSync(devnet.genesis)) }
}
