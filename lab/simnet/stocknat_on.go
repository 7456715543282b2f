//go:build stocknat

package simnet

const useStockNAT = true
