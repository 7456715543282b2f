export class UnverifiedError extends Error {
  name = 'UnverifiedError'
}

export class TooOldError extends Error {
  name = 'TooOldError'
}

export class NodeError extends Error {
  name = 'NodeError'

  constructor (message, { code, cause } = {}) {
    super(message, { cause })
    this.code = code
  }
}

export function check (holds, problem, Kind = UnverifiedError) {
  if (!holds) throw new Kind(`the node's answer does not verify: ${problem}`)
}
