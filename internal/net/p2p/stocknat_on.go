//go:build stocknat

package p2p

const useStockNAT = true
