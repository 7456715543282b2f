//go:build !stocknat

package simnet

// useStockNAT charges each hole punch what DCUtR costs. It is for the trial in journal/host.md.
const useStockNAT = false
