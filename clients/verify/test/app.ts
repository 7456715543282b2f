// A user's program. It is compiled outside the checkout, against the installed package, and runs in both Node and Chromium.
import { NodeError, createVerifier, type Hex, type Proved, type ReadOptions, type VerifierOptions } from 'tessel-verify'

type Outcome = Proved | { error: string, message: string, code?: number }

export async function read (verifier: VerifierOptions, keys: Hex[] | null, options: ReadOptions): Promise<Outcome> {
  try {
    const { get, header } = await createVerifier(verifier)
    return keys ? await get(keys, options) : { header: await header(options), values: [] }
  } catch (error) {
    const { name, message } = error as Error
    return { error: name, message, code: error instanceof NodeError ? error.code : undefined }
  }
}

// @ts-expect-error: the types know the names of blocks
export const misspelt: ReadOptions = { block: 'final' }
