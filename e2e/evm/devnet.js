// Starts `tessel-signer devnet`, and kills and restarts its processes. The three programs and geth must be on the PATH.
import { execFile, spawn } from 'node:child_process'
import { once } from 'node:events'
import fs from 'node:fs'
import os from 'node:os'
import path from 'node:path'
import { setTimeout as sleep } from 'node:timers/promises'
import { promisify } from 'node:util'

export const faucetKey = '0x' + '1'.padStart(64, '0')
export const run = async (program, ...args) => (await promisify(execFile)(program, args.map(String))).stdout

export const call = (url, method, ...params) => callWith(url, method, params)

export async function callWith (url, method, params) {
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

export const isReady = async url => (await fetch(url + '/readyz')).ok

// It takes 100 ports, from PORT.
export async function startDevnet (...flags) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), 'evm'))
  const port = Number(process.env.PORT ?? 8545)
  const own = [] // the processes that this file has started
  const processes = {}
  const start = (name, command = processes[name].command) => {
    const log = fs.openSync(path.join(dir, name + '.log'), 'a')
    const child = spawn(command[0], command.slice(1).map(String), { stdio: ['ignore', log, log] })
    own.push({ child, exited: once(child, 'exit') })
    processes[name] = { ...processes[name], command, pid: child.pid }
    return child
  }
  process.on('exit', () => own.forEach(({ child }) => child.kill()))
  process.once('SIGTERM', () => process.exit(1))
  const devnet = start('devnet', ['tessel-signer', 'devnet', '--dir', dir, '--port', port, ...flags])
  await until(() => devnet.exitCode !== null || fs.existsSync(path.join(dir, 'devnet.json')))
  if (devnet.exitCode !== null) throw new Error(fs.readFileSync(path.join(dir, 'devnet.log'), 'utf8'))
  const description = JSON.parse(fs.readFileSync(path.join(dir, 'devnet.json')))
  Object.assign(processes, description.processes)
  const sites = Object.keys(processes).filter(name => name.startsWith('signer')).map(name => Number(name.at(-1)))
  const isRunning = pid => { try { return process.kill(pid, 0) } catch { return false } }

  return {
    ...description,
    dir,
    processes,
    sites,
    start,
    async kill (name, signal = 'SIGKILL') {
      process.kill(processes[name].pid, signal)
      await until(() => !isRunning(processes[name].pid))
    },
    leader: () => until(async () => {
      for (const site of sites) {
        const metrics = await fetch(processes['signer' + site].rpc + '/metrics').then(response => response.text(), () => '')
        if (sites.length === 1 || /^tessel_group_leading 1/m.test(metrics)) return site
      }
    }),
    // Waits until every member votes and could build, so that the group can bear another failure.
    recovered: () => until(async () => await run('tessel', 'group', 'status', '--dir', processes.signer1.datadir + '/group')),
    // Sets a provider up as docs/ethereum-chain.md does, and returns its URL.
    async addProvider () {
      const [url, rpc, engine, http, ws] = [90, 91, 92, 93, 94].map(step => '127.0.0.1:' + (port + step))
      const at = name => path.join(dir, name)
      await run('geth', 'init', '--datadir', at('new-geth'), '--state.scheme', 'hash', description.ethereum)
      start('new-geth', [...processes.geth0.command, '--datadir', at('new-geth'), '--authrpc.port', port + 92, '--http.port', port + 93, '--ws.port', port + 94])
      start('new-node', ['tessel', 'node', '--genesis', description.genesis, '--datadir', at('new-node'), '--history', 'all', '--memory', '256MiB', '--rpc', rpc,
        '--listen', `/ip4/127.99.0.1/udp/${port + 95}/quic-v1`, '--allow-net', '127.0.0.0/8', '--bootstrap', description.bootstrap.join(), '--forward', description.forward.join()])
      start('new-engine', ['tessel-engine', '--node', rpc, '--engine', engine, '--jwt-secret', at('keys/jwt.hex'), '--http', http, '--ws', ws, '--listen', url])
      return 'http://' + url
    },
    async stop (keep) {
      own.forEach(({ child }) => child.kill())
      await Promise.all(own.map(({ exited }) => exited))
      if (keep) console.log('The logs are in', dir)
      else fs.rmSync(dir, { recursive: true })
    }
  }
}
