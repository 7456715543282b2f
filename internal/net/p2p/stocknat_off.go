//go:build !stocknat

package p2p

// useStockNAT has libp2p's DCUtR punch the holes, and runs its AutoNAT beside the
// peer set's dial-back. It is for the trial in journal/host.md.
const useStockNAT = false
