# B211. `saved.diffs` or `saved.bodies` fell in a restart, on a chain without forks

## How it showed

Found by a developer who followed up an unexplained fall of `saved.diffs`.

A fall of `saved.diffs` after a restart had been seen and never explained. Random power cuts in a catch-up, in which bodies and diffs come apart and the window of headers is small, show one in about a seventh of their seeds.
Nothing was lost or asked for again. Whether this is the fall that was seen, we do not know.

## Cause

The two heights are counted over the headers in memory. A start brings back final headers only for a window above the head, and the node may have held more than that before.
Whole blocks are found again by replaying them, but a part that is saved without the other moves no head.

## Fix

A part that is ahead of the other is reported only as far as any start will find it, which is three quarters of the window of headers above the head (`Window.Assured`).
Reading on until the part ends would put no bound on memory.

`saved.headers` did not fall in any of these runs. All three heights still describe the best chain, so they may fall if a power cut takes back the header that had made another branch the best.

## Tests

`TestNoSavedHeightFallsInARestartOnAChainWithoutForks` fails without the fix. It is simulated, with windows of 12 to 51 headers.

## Cost

If bodies are over 49,152 blocks ahead of both the diffs and the head, or the other way round, the status understates them.

## Review

Someone who did not write the fix read it beside the paging of headers that are not final (B110), and added 40 seeds to its test in which only 12 of those stay in memory. No height fell in those, nor in 60 more.
