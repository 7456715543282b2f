about: Blocks of real diffs, which compress. Name their file with --diffs; docs/lab.md has its format.
nodes: [{count: 299}]
chain:
  eras: [{kind: recorded}]
limits:
  - {metric: copies.mean, max: 1.0}
