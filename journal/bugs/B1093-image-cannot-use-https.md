# B1093. In the shipped image, no https URL worked for `--forward` or `--snapshot`

## How it showed

Report `reports/08`. Found by a tester (a model), who ran the node in a folder with only the image's files.

## Cause

The image had no list of certificate authorities.

## Fix

The Dockerfile copies that of its build stage.

## Tests

`TestTheImageHasTheAuthoritiesThatHTTPSNeeds` in `cmd/tessel`, which was seen to fail without the fix. It reads the Dockerfile; no image was built.

## Cost

About 200 KB.
