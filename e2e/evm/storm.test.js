// Runs one storm, with SEED or a fresh one. Then it doctors that record in each way that the judge must notice.
import assert from 'node:assert/strict'
import fs from 'node:fs'
import { it } from 'node:test'
import { judge, timings } from './judge.js'
import { storm } from './storm.js'

const record = await storm(process.env.SEED ?? String(Date.now()), record => {
  fs.writeFileSync(record.dir + '/record.json', JSON.stringify(record))
  return judge(record).length > 0 || process.env.KEEP
})
console.log(`seed ${record.seed}: ${timings(record)}`)

it('keeps every promise to wallets', () => assert.deepEqual(judge(record).slice(0, 10), []))

const other = '0x' + 'ab'.repeat(32)
const busiest = r => r.outcome.chain.reduce((a, b) => b.transactions.length > a.transactions.length ? b : a)
const standing = r => r.receipts.findLast(receipt => r.outcome.chain[receipt.number]?.hash === receipt.block)
const removed = r => r.receipts.find(receipt => r.outcome.signed.some(block => block.hash === receipt.block))
const doctored = {
  'an accepted transaction that is in no block': ['lost', r => busiest(r).transactions.pop()],
  'one that has failed': ['lost', r => { busiest(r).transactions.at(-1).succeeded = false }],
  'a valid one that is rejected': ['refused', r => { r.transactions[0].tries = [{ error: { code: -32000, message: 'nonce too low' } }] }],
  'one that never gets a verdict': ['refused', r => { r.transactions[0].tries = [{ error: { code: -32001, message: 'no leader' } }] }],
  "another transaction's hash": ['wrong hash', r => { r.transactions[0].tries = [{ hash: other }] }],
  'a token balance that is one short': ['balance', r => r.outcome.balances[r.transactions[0].payee][1]--],
  'a receipt of a block that nobody signed': ['false receipt', r => { standing(r).block = other }],
  'a receipt with another result': ['false receipt', r => { standing(r).succeeded = false }],
  'a receipt with another place': ['false receipt', r => standing(r).index++],
  'a removed receipt after the new branch was shown': ['false receipt', r => { removed(r).asked = Infinity }],
  'a removed receipt of a block that no signer has': ['false receipt', r => { r.outcome.signed = r.outcome.signed.filter(block => block.hash !== removed(r).block) }],
  'a receipt that was removed from below the unwind': ['false receipt', r => { r.unwoundTo = removed(r).number }],
  'a receipt of a rival of the removed branch': ['false receipt', r => {
    const receipt = removed(r)
    r.outcome.signed.push({ ...r.outcome.signed.find(block => block.hash === receipt.block), hash: other })
    receipt.block = other
  }],
  'removed transactions in another order': ['order', r => r.outcome.signed.find(block => block.transactions.length > 1).transactions.reverse()],
  'a geth on another chain': ['fork', r => { r.outcome.heads[2] = other }],
  'a final block of another chain': ['finality', r => { r.outcome.final = { number: 1, hash: other } }],
  'a receipt that is never given': ['no receipt', r => { r.receipts = r.receipts.filter(receipt => receipt.hash !== r.transactions[0].hash) }],
  'a fault after the load': ['untested', r => { r.faults.at(-1).at = Infinity }]
}
const text = JSON.stringify(record)
for (const [name, [kind, doctor]] of Object.entries(doctored)) {
  it(`is judged by something that notices ${name}`, () => {
    const copy = JSON.parse(text)
    doctor(copy)
    assert(judge(copy).some(broken => broken.kind === kind))
  })
}
