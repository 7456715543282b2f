export type Hex = `0x${string}`

/** A chain's genesis file, parsed. All that is believed follows from it, so ship it with your page. */
export interface Genesis {
  chainId: number
  block0: { time: number, height?: number, stateRoot?: string }
  sequencers: ReadonlyArray<{ fromHeight: number, publicKey: string }>
  finalityKey: string
  finalHeight?: number
  /** For nodes. A verifier bounds an age with `maxAgeMs`. */
  maxFinalAge?: string
  rules?: { keys: ReadonlyArray<string>, threshold: number, record?: RulesRecord }
}

/** A chain's keys, as its rules keys have signed them. */
export interface RulesRecord {
  chainId: number
  genesisHash: string
  number: number
  sequencers: ReadonlyArray<{ fromHeight: number, publicKey: string }>
  finalHeight: number
  finalityKey: string
  signatures: ReadonlyArray<{ publicKey: string, signature: string }>
  certificate?: string
}

export interface VerifierOptions {
  genesis: Genesis
  /** A rules record that you have kept, such as an earlier `Verifier.record`. It is checked against the genesis. */
  record?: RulesRecord
  /** Any node's JSON-RPC. */
  url: string | URL
  /** The hash of a block that you know to be final. A node that started from it may have no certificate yet. */
  checkpoint?: Hex
  /** Replaces the global `fetch`, such as to add an API key. */
  fetch?: typeof fetch
}

export interface ReadOptions {
  /** A height, a hash or a name. The default is `'latest'`. */
  block?: number | Hex | 'latest' | 'finalized'
  /** The oldest block to accept, by this machine's clock. One that is dated further ahead than this is refused too. The default is a minute for `'latest'`, a day for `'finalized'`, and otherwise `Infinity`. */
  maxAgeMs?: number
  /** Ends the read. The default does so after 30 s, with a `NodeError`. */
  signal?: AbortSignal
}

/** The fields of a header that the sequencer has signed. */
export interface Header {
  height: number
  hash: Hex
  parent: Hex
  /** Unix milliseconds. */
  time: number
  weight: bigint
  stateRoot: Hex
}

export interface Proved {
  header: Header
  /** One for each key, in order. It is null for a key that is proved absent. */
  values: Array<Hex | null>
}

export interface Verifier {
  /** The best rules record that it was given or has seen. Keep it, so that no node can lead the next visit back to a revoked key. */
  readonly record: RulesRecord | undefined
  /** Reads up to 1,024 keys at one block, and checks each proof against that block's header, which it checks as `header` does. */
  get(keys: ReadonlyArray<Hex | Uint8Array>, options?: ReadOptions): Promise<Proved>
  /** Fetches a header, and checks its signature, its age and that it is the one asked for. For `'finalized'` it also checks a certificate. */
  header(options?: ReadOptions): Promise<Header>
}

/** Checks its options, and calls nobody yet. */
export function createVerifier(options: VerifierOptions): Promise<Verifier>

/** The answer does not follow from what the chain's keys have signed. The node lies, or has another genesis. */
export class UnverifiedError extends Error {}

/** The answer is true of a block that is older than `maxAgeMs`, or is dated further ahead than that. */
export class TooOldError extends Error {}

/** The node has refused, or has given no answer. Its message is not verified. */
export class NodeError extends Error {
  /** The JSON-RPC code of a refusal, such as -32001 from a node that is not live. */
  readonly code?: number
}
