//go:build !purego

#include "textflag.h"
#include "words.h"

// Each of two messages has two registers of working variables, in the order
// that the SHA instructions want, and four of message schedule. One message's
// rounds run while the other's wait for their results. X0 and X13 are scratch.
#define SWAP X14

#define LOAD(offset, w0, w1, w2, w3) \
	MOVOU (offset+0)(SI), w0; PSHUFB SWAP, w0;  \
	MOVOU (offset+16)(SI), w1; PSHUFB SWAP, w1; \
	MOVOU (offset+32)(SI), w2; PSHUFB SWAP, w2; \
	MOVOU (offset+48)(SI), w3; PSHUFB SWAP, w3

// ROUNDS is four rounds.
#define ROUNDS(abef, cdgh, w, k) \
	MOVOU       k(R8), X0;      \
	PADDD       w, X0;          \
	SHA256RNDS2 X0, abef, cdgh; \
	PSHUFD      $0x0e, X0, X0;  \
	SHA256RNDS2 X0, cdgh, abef

// SCHEDULE turns four words of the schedule into those sixteen further on.
#define SCHEDULE(w0, w1, w2, w3) \
	SHA256MSG1 w1, w0;      \
	MOVO       w3, X13;     \
	PALIGNR    $4, w2, X13; \
	PADDD      X13, w0;     \
	SHA256MSG2 w3, w0

// The digests' memory holds the state from before a block.
#define SAVE(offset, abef, cdgh)  MOVOU abef, (offset)(DI); MOVOU cdgh, (offset+16)(DI)
#define CARRY(offset, abef, cdgh) MOVOU (offset)(DI), X0; PADDD X0, abef; MOVOU (offset+16)(DI), X0; PADDD X0, cdgh
#define START(offset, abef, cdgh) MOVOU initial<>(SB), abef; MOVOU initial<>+16(SB), cdgh
#define BOTH(DO)                  DO(0, X1, X2); DO(32, X7, X8)

#define FINISH(offset, abef, cdgh) \
	MOVO       cdgh, X0;   \
	PUNPCKHQDQ abef, X0;   \
	PUNPCKLQDQ abef, cdgh; \
	PSHUFB     SWAP, X0;   \
	PSHUFB     SWAP, cdgh; \
	SAVE(offset, X0, cdgh)

// func sumTwo(digests *[2][32]byte, messages *[2][192]byte, blocks int)
TEXT ·sumTwo(SB), NOSPLIT, $0-24
	MOVQ  digests+0(FP), DI
	MOVQ  messages+8(FP), SI
	MOVQ  blocks+16(FP), CX
	MOVOU byteSwap<>(SB), SWAP
	BOTH(START)

block:
	BOTH(SAVE)
	LOAD(0, X3, X4, X5, X6)
	LOAD(192, X9, X10, X11, X12)
	LEAQ ·rounds(SB), R8
	MOVQ $3, DX

sixteen:
	ROUNDS(X1, X2, X3, 0); SCHEDULE(X3, X4, X5, X6)
	ROUNDS(X7, X8, X9, 0); SCHEDULE(X9, X10, X11, X12)
	ROUNDS(X1, X2, X4, 16); SCHEDULE(X4, X5, X6, X3)
	ROUNDS(X7, X8, X10, 16); SCHEDULE(X10, X11, X12, X9)
	ROUNDS(X1, X2, X5, 32); SCHEDULE(X5, X6, X3, X4)
	ROUNDS(X7, X8, X11, 32); SCHEDULE(X11, X12, X9, X10)
	ROUNDS(X1, X2, X6, 48); SCHEDULE(X6, X3, X4, X5)
	ROUNDS(X7, X8, X12, 48); SCHEDULE(X12, X9, X10, X11)
	ADDQ $64, R8
	DECQ DX
	JNZ  sixteen

	ROUNDS(X1, X2, X3, 0)
	ROUNDS(X7, X8, X9, 0)
	ROUNDS(X1, X2, X4, 16)
	ROUNDS(X7, X8, X10, 16)
	ROUNDS(X1, X2, X5, 32)
	ROUNDS(X7, X8, X11, 32)
	ROUNDS(X1, X2, X6, 48)
	ROUNDS(X7, X8, X12, 48)
	BOTH(CARRY)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	MOVOU reverse<>(SB), SWAP
	BOTH(FINISH)
	RET

WORD4(byteSwap<>, 0, 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

WORD4(reverse<>, 0, 0x0c0d0e0f, 0x08090a0b, 0x04050607, 0x00010203)
GLOBL reverse<>(SB), RODATA|NOPTR, $16

WORD4(initial<>, 0, 0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667)
WORD4(initial<>, 4, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372)
GLOBL initial<>(SB), RODATA|NOPTR, $32
