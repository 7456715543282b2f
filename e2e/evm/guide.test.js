// Follows docs/ethereum-chain.md to the letter, from its first step on.
import assert from 'node:assert/strict'
import { spawnSync } from 'node:child_process'
import fs from 'node:fs'
import os from 'node:os'
import { it } from 'node:test'

it('leads from nothing to a receipt and a final block', () => {
  const page = fs.readFileSync(new URL('../../docs/ethereum-chain.md', import.meta.url), 'utf8')
  const steps = [...page.slice(page.indexOf('## 1.')).matchAll(/```sh\n(.*?)```/gs)].map(([, commands]) => commands).join('')
  const script = `set -e; trap 'kill $(jobs -p); wait' EXIT\n${steps}until grep 'certified a block' watcher.log; do sleep 1; done`
  const cwd = fs.mkdtempSync(os.tmpdir() + '/guide')
  const { status, stdout, stderr } = spawnSync('bash', ['-c', script], { cwd, encoding: 'utf8', timeout: 600_000 })
  assert.equal(status, 0, `${stdout}${stderr}The logs are in ${cwd}`)
  assert.match(stdout, /"status":"0x1"/)
  fs.rmSync(cwd, { recursive: true })
})
