// Installs the package as a user would, and serves a page that uses it. The site's /rpc is a node that can be made to lie.
import { execFileSync } from 'node:child_process'
import { once } from 'node:events'
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs'
import { createServer } from 'node:http'
import { tmpdir } from 'node:os'
import { join } from 'node:path'
import { json } from 'node:stream/consumers'
import { fileURLToPath } from 'node:url'
import { chromium } from 'playwright-core'

const source = fileURLToPath(new URL('..', import.meta.url))
const run = (cwd, program, ...args) => execFileSync(program, args, { cwd, encoding: 'utf8' }).trim()

export function install (t) {
  const dir = mkdtempSync(join(tmpdir(), 'tessel-verify-'))
  t.after(() => rmSync(dir, { recursive: true }))
  writeFileSync(join(dir, 'package.json'), '{"type": "module"}')
  copyFileSync(join(source, 'test/app.ts'), join(dir, 'app.ts'))
  run(dir, 'npm', 'install', '--offline', '--no-audit', './' + run(dir, 'npm', 'pack', '--silent', source))
  run(dir, join(source, 'node_modules/.bin/tsc'), '--strict', '--module', 'nodenext', '--target', 'es2022', 'app.ts')
  return dir
}

const page = `<!doctype html><link rel="icon" href="data:,">
<script type="importmap">{"imports": {"tessel-verify": "/node_modules/tessel-verify/src/index.js"}}</script>`

// Set `lies` to an object that maps a method to a function of its true result.
export async function serve (t, dir, node) {
  const site = { lies: {} }
  const server = createServer(async (request, response) => {
    if (request.url === '/') return response.setHeader('content-type', 'text/html').end(page)
    if (request.url.endsWith('.js')) return response.setHeader('content-type', 'text/javascript').end(readFileSync(join(dir, request.url)))
    const call = await json(request)
    const reply = await (await fetch(node.rpc, { method: 'POST', body: JSON.stringify(call) })).json()
    const lie = site.lies[call.method.replace('tessel_', '')]
    response.end(JSON.stringify(lie ? { result: lie(reply.result, call.params) } : reply))
  }).listen(0, '127.0.0.1')
  await once(server, 'listening')
  t.after(() => server.close().closeAllConnections())
  site.url = `http://127.0.0.1:${server.address().port}`
  return site
}

export async function visit (t, url) {
  const browser = await chromium.launch({
    executablePath: process.env.CHROMIUM ?? run(source, 'sh', '-c', 'command -v chromium'),
    args: ['--disable-gpu', '--disable-quic', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1']
  })
  t.after(() => browser.close())
  const tab = await browser.newPage()
  await tab.goto(url, { timeout: 0 })
  return tab
}
