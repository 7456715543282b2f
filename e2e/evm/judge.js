// Checks a storm's record against what docs/execution-clients.md promises wallets.

// Returns the broken promises, each as a kind and a detail.
export function judge ({ transactions, blocks, receipts, faults, unwoundTo, outcome }) {
  const broken = []
  const fail = (kind, detail) => broken.push({ kind, detail })
  const places = new Map(outcome.chain.flatMap((block, number) => block.transactions.map(({ hash, succeeded }, index) => [hash, { block: block.hash, number, index, succeeded }])))

  const owed = {}
  for (const { hash, tries, payee, amount, isToken } of transactions) {
    const last = tries.at(-1)
    const wasInDoubt = tries.some(t => t.error?.code === -32006)
    if (last.error && !(wasInDoubt && /nonce too low/.test(last.error.message))) fail('refused', `${hash}: ${last.error.message}`)
    else if (last.hash && last.hash !== hash) fail('wrong hash', hash)
    else if (!places.get(hash)?.succeeded) fail('lost', hash)
    owed[payee] ??= [0, 0]
    owed[payee][Number(isToken)] += amount
  }
  for (const [payee, amounts] of Object.entries(owed)) {
    if (String(outcome.balances[payee]) !== String(amounts)) fail('balance', `${payee} has ${outcome.balances[payee]}, and was sent ${amounts}`)
  }

  // Only the unwind may remove a receipt, and none of its branch may be given once the next branch has been shown.
  const removed = new Map(outcome.signed.filter(b => b.number > unwoundTo).map(b => [b.hash, b]))
  const shown = [...blocks, ...receipts.map(r => ({ ...r, hash: r.block }))]
  const replacedAt = Math.min(...shown.filter(b => b.number > unwoundTo && outcome.chain[b.number]?.hash === b.hash).map(b => b.answered))
  for (const r of receipts) {
    const [place, old] = [places.get(r.hash), removed.get(r.block)]
    const stands = place && ['block', 'number', 'index', 'succeeded'].every(field => place[field] === r[field])
    const stood = old?.number === r.number && old.transactions[r.index] === r.hash && r.succeeded && r.asked <= replacedAt
    if (!stands && !stood) fail('false receipt', JSON.stringify(r))
  }

  const branch = [...removed.values()].sort((a, b) => a.number - b.number)
  if (branch.some((b, i) => i > 0 && b.parent !== branch[i - 1].hash)) fail('false receipt', 'the removed blocks are of more than one branch')
  const returned = branch.flatMap(b => b.transactions)
  const next = outcome.chain.slice(unwoundTo + 1).flatMap(b => b.transactions)
  if (returned.some((hash, i) => next[i]?.hash !== hash)) fail('order', 'the removed transactions did not come back first, in their old order')

  if (outcome.heads.some(hash => hash !== outcome.chain.at(-1).hash)) fail('fork', `the geths have ${outcome.heads}`)
  if (outcome.chain[outcome.final.number] && outcome.chain[outcome.final.number].hash !== outcome.final.hash) fail('finality', JSON.stringify(outcome.final))

  const answered = new Set(receipts.map(r => r.hash))
  if (faults.length !== 5 || !transactions.some(t => t.tries[0].asked > faults.at(-1).at)) fail('untested', 'not every fault came under load')
  if (returned.length === 0) fail('untested', 'the reorg removed no transaction')
  if (transactions.some(t => places.has(t.hash) && !answered.has(t.hash))) fail('no receipt', 'the provider never gave the receipt of a transaction that is in the chain')
  return broken
}

// Gives the milliseconds from the moment at which a transaction was due until its first receipt, by the last fault before that receipt.
export function timings ({ transactions, receipts, faults }) {
  const first = new Map(receipts.toSorted((a, b) => b.answered - a.answered).map(r => [r.hash, r.answered]))
  const describe = waits => {
    waits.sort((a, b) => a - b)
    return [0.5, 0.99, 1].map(share => Math.round(waits[Math.min(waits.length - 1, Math.floor(share * waits.length))])).join('/')
  }
  const phases = {}
  for (const t of transactions.filter(t => first.has(t.hash))) (phases[faults.findLast(f => f.at < first.get(t.hash))?.name ?? 'calm'] ??= []).push(t)
  const took = Math.max(...transactions.map(t => t.tries.at(-1).answered)) - transactions[0].due
  return `${Math.round(transactions.length / took * 1000)} a second; ms to a hash, and to a receipt, as p50/p99/worst: ` + Object.entries(phases).map(([name, some]) =>
    `${name} ${describe(some.map(t => t.tries.at(-1).answered - t.due))} ${describe(some.map(t => first.get(t.hash) - t.due))}`).join('; ')
}
