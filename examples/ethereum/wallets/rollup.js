// Starts the example, as the program that ROLLUP names.
import { spawn } from 'node:child_process'
import { once } from 'node:events'
import { createInterface } from 'node:readline'
import { setTimeout as sleep } from 'node:timers/promises'

export const faucetKey = '0x' + '1'.padStart(64, '0')

export async function startRollup (interval) {
  const child = spawn(process.env.ROLLUP, ['-port=0', '-nodes=2', `-interval=${interval}`], { stdio: ['ignore', 'pipe', 'inherit'] })
  const exited = once(child, 'exit')
  process.on('exit', () => child.kill())
  const urls = { sequencer: [], follower: [], node: [] }
  for await (const line of createInterface(child.stdout)) {
    const [, role, url] = line.match(/^ {2}(sequencer|follower|node) .*(http:\S+)/) ?? []
    urls[role]?.push(url)
    if (line.startsWith('Your own geth')) {
      return { ...urls, stop: () => { child.kill(); return exited } }
    }
  }
  throw new Error('the rollup did not start')
}

export async function call (url, method, ...params) {
  const response = await fetch(url, { method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify({ jsonrpc: '2.0', id: 1, method, params }) })
  const { result, error } = await response.json()
  if (error) throw new Error(`${method}: ${error.message}`)
  return result
}

// Tries until something is true. The limit is only there to end a test that has hung.
export async function until (condition) {
  let failure
  for (const deadline = Date.now() + 120_000; Date.now() < deadline; await sleep(50)) {
    try {
      const result = await condition()
      if (result) return result
    } catch (error) {
      failure = error
    }
  }
  throw new Error(`gave up waiting for ${condition}`, { cause: failure })
}
