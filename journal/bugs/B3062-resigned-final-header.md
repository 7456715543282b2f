# B3062. A final header that a stolen key signed again cost a node its directory

**Fixed.** A node that had missed a rotation refused its directory, once it had the new genesis file, if a thief had passed it a true block under the old key's signature and that block had become final.

## How it showed

A reviewer (a model) found it while attacking a design for changing keys at run time, and repeated it on two nodes in three runs of three. The start failed with "sync again into an empty --datadir". For an archive that is days of download.

## Cause

A block's hash does not cover its signature. So the holder of a retired key can sign each true header again, and a node with the old file saves those copies. Certificates name hashes, so they make the copies final.
[The check of the keys](B03-retired-key.md) took any final header of a wrong key for proof that the genesis file was wrong.

## Fix

A header with a void signature counts as lost, and the repair of lost headers fetches it. [The design](../void-signatures.md) has the options.

A sibling is closed too. An unfinal copy was dropped, the true header became final, and then a lost log undid both steps. The copy was then inside a run of final headers, where no start looked.

And `tessel db` wrote to a directory that it then refused for its keys. It now rehearses first, as the node does.

## Tests

`node.TestATrueHeaderThatARetiredKeySignedAgainCostsNoDirectory` is the report's case, with the tools, a third node that syncs from the repaired one, and no ban. It failed before the fix.
In `internal/stages`, `TestAFinalBlockStaysWhileItsVoidSignatureIsFetchedAgain`, `TestAPowerCutAmidTheFetchingOfSignaturesServesNoVoidOne` and `TestDamageThatBringsBackAVoidSignatureDoesNotServeIt` fail if void headers are not hidden. They also fail if a final payload is asked for again.

Three checks held the old refusal, whose input is the same as the report's. They now hold that a mistaken file costs no block: `node.TestAMistakenGenesisThatDisownsAFinalBlockCostsNoBlock`,
`releases.TestAMistakenGenesisAtTheUpgradeCostsAReleasedDirectoryNothing`, and the end of the outside check's `stolen-key`.

## Cost

A mistaken file no longer stops the start. The log and the status name it instead. At the heights whose key has changed, every read of a header checks one signature, for good. Other nodes and other heights pay nothing.
