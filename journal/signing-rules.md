# The signers' rules: outweigh, settle, overrule

Most ways in which `28fb20fa` lost a confirmed block, or stopped for good, had two causes. A confirmed block need not have been the heaviest. And nodes guessed what only the signers' journal knows.

## Each block outweighs

| Option | Result |
|---|---|
| Leave weight to the caller, and have the operator choose a branch after a restore | [Lost blocks in five ways](bugs/B1621-restore-loses-a-lighter-branch.md). Of 200 random histories, 4 lost a block and 65 stopped (simulated) |
| Put an epoch or a clock in the weight | A signer that was restored by mistake would beat the live chain at once, and undo all that is not final (reasoned) |
| **Exceed the high-water mark** | None of the 200 lost a block or stopped. It is three lines, and 175 went |
