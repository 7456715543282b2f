package statedb

// EachSeed lets the tests that see only the API share the flags.
var EachSeed = eachSeed
