// viem and ethers, as they come, use a provider through a reorg and a failover.
import assert from 'node:assert/strict'
import { after, before, describe, it } from 'node:test'
import { call, run, startDevnet, until } from './devnet.js'
import { withEthers, withViem } from './libraries.js'

const net = await startDevnet()
const { url } = net
after(() => net.stop())

function describeWallet (name, open, failure, fail) {
  describe(name, { timeout: 300_000 }, () => {
    let wallet
    const heads = []

    before(async () => {
      await until(async () => (await fetch(url + '/readyz')).ok)
      await until(async () => await call(url, 'eth_getTransactionReceipt', '0x' + '0'.repeat(64)) === null) // a new geth is indexing
      wallet = await open(url)
      await wallet.watchHeads(number => heads.push(number))
      await until(() => heads.length > 0)
    })

    async function set (value) {
      const hash = await wallet.set(value)
      const receipt = await wallet.receipt(hash)
      assert(receipt.succeeded)
      assert.equal(await wallet.get(), value)
      await until(() => heads.includes(receipt.number))
      return { hash, ...receipt }
    }

    it('deploys a contract, and reads calls, receipts, logs and new heads', async () => {
      await wallet.deploy()
      const first = await set(1n)
      await set(2n)
      assert.equal(await wallet.get(first.number), 1n)
      assert.deepEqual(await wallet.logs(), [1n, 2n])
    })

    it("is given the sequencer's reason for a rejection", async () => {
      await assert.rejects(wallet.set(9n, await wallet.nextNonce() - 1), /nonce too low/)
    })

    it('sees a reorg, after which its transaction is in another block', async () => {
      const sent = await set(3n)
      const announced = heads.length
      await run('tessel-signer', 'unwind', sent.number - 1, '--dir', net.processes.signer1.datadir)
      await until(() => heads.some((number, i) => i >= announced && number <= heads[i - 1]))
      await until(async () => (await wallet.receipt(sent.hash)).blockHash !== sent.blockHash)
      assert.equal(await wallet.get(), 3n)
      assert.deepEqual(await wallet.logs(), [1n, 2n, 3n])
    })

    it('gives each of several transactions the next nonce, without waiting for a block', async () => {
      const first = await wallet.nextNonce()
      const hashes = []
      for (let i = 0; i < 8; i++) hashes.push(await wallet.pay()) // which are alike but for their nonces
      assert.equal(new Set(hashes).size, 8)
      assert.equal(await wallet.nextNonce(), first + 8)
      for (const hash of hashes) assert((await wallet.receipt(hash)).succeeded)
    })

    it(`sends straight after ${failure}`, async () => {
      await net.recovered()
      await fail()
      await set(4n)
      assert.deepEqual(await wallet.logs(), [1n, 2n, 3n, 4n])
    })
  })
}

describeWallet('ethers', withEthers, 'a handover', () => run('tessel', 'group', 'handover', '--dir', net.processes.signer1.datadir + '/group'))
describeWallet('viem', withViem, "the leader's death", async () => net.kill('signer' + await net.leader()))
