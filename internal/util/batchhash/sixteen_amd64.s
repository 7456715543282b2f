//go:build !purego

#include "textflag.h"
#include "words.h"

// Each register holds one 32-bit word of all sixteen messages: Z0-Z7 the working
// variables a to h, and Z16-Z31 the last sixteen words of the message schedule.
// Z8-Z10 are scratch.
#define LOW  Z12
#define HIGH Z13
#define SWAP Z14

// Truth tables for VPTERNLOGD.
#define XOR3     $0x96
#define CHOOSE   $0xca
#define MAJORITY $0xe8

#define LOAD(lane, w) VMOVDQU32 (lane*192)(SI), w; VPSHUFB SWAP, w, w

// Zipping the pairs of registers that differ in each bit of their number, from
// the highest down, transposes them.
#define ZIP(x, y) VMOVDQA32 x, Z8; VPERMT2D y, LOW, x; VPERMT2D Z8, HIGH, y

// ADD_SIGMA adds to sum the xor of two rotations of x and a third rotation or shift.
#define ADD_SIGMA(x, r1, r2, THIRD, r3, sum) \
	VPRORD     $r1, x, Z8;        \
	VPRORD     $r2, x, Z9;        \
	THIRD      $r3, x, Z10;       \
	VPTERNLOGD XOR3, Z10, Z9, Z8; \
	VPADDD     Z8, sum, sum

#define ADD_LOGIC(TABLE, x, y, z, sum) \
	VMOVDQA32  x, Z8;           \
	VPTERNLOGD TABLE, z, y, Z8; \
	VPADDD     Z8, sum, sum

// ROUND leaves the next e in d and the next a in h; the caller rotates the names.
#define ROUND(a, b, c, d, e, f, g, h, w, k) \
	VPADDD.BCST k(R8), h, h;            \
	VPADDD      w, h, h;                \
	ADD_LOGIC(CHOOSE, e, f, g, h);      \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h); \
	VPADDD      h, d, d;                \
	ADD_LOGIC(MAJORITY, a, b, c, h);    \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// SCHEDULE turns word t of the schedule into word t+16.
#define SCHEDULE(w, w1, w9, w14) \
	ADD_SIGMA(w1, 7, 18, VPSRLD, 3, w); \
	VPADDD w9, w, w;                    \
	ADD_SIGMA(w14, 17, 19, VPSRLD, 10, w)

// The digests' memory holds the state from before a block.
#define SAVE(i, x)   VMOVDQU32 x, (i*64)(DI)
#define CARRY(i, x)  VPADDD (i*64)(DI), x, x
#define FINISH(i, x) VPSHUFB SWAP, x, x; SAVE(i, x)
#define START(i, x)  VPBROADCASTD initial<>+(i*4)(SB), x
#define EACH(DO)     DO(0, Z0); DO(1, Z1); DO(2, Z2); DO(3, Z3); DO(4, Z4); DO(5, Z5); DO(6, Z6); DO(7, Z7)

#define TRANSPOSE_WORDS \
	ZIP(Z16, Z24); ZIP(Z17, Z25); ZIP(Z18, Z26); ZIP(Z19, Z27); ZIP(Z20, Z28); ZIP(Z21, Z29); ZIP(Z22, Z30); ZIP(Z23, Z31); \
	ZIP(Z16, Z20); ZIP(Z17, Z21); ZIP(Z18, Z22); ZIP(Z19, Z23); ZIP(Z24, Z28); ZIP(Z25, Z29); ZIP(Z26, Z30); ZIP(Z27, Z31); \
	ZIP(Z16, Z18); ZIP(Z17, Z19); ZIP(Z20, Z22); ZIP(Z21, Z23); ZIP(Z24, Z26); ZIP(Z25, Z27); ZIP(Z28, Z30); ZIP(Z29, Z31); \
	ZIP(Z16, Z17); ZIP(Z18, Z19); ZIP(Z20, Z21); ZIP(Z22, Z23); ZIP(Z24, Z25); ZIP(Z26, Z27); ZIP(Z28, Z29); ZIP(Z30, Z31)

#define TRANSPOSE_DIGESTS \
	ZIP(Z0, Z4); ZIP(Z1, Z5); ZIP(Z2, Z6); ZIP(Z3, Z7); \
	ZIP(Z0, Z2); ZIP(Z1, Z3); ZIP(Z4, Z6); ZIP(Z5, Z7); \
	ZIP(Z0, Z1); ZIP(Z2, Z3); ZIP(Z4, Z5); ZIP(Z6, Z7)

#define CONSTANTS \
	VMOVDQU32       zipLow<>(SB), LOW;   \
	VMOVDQU32       zipHigh<>(SB), HIGH; \
	VBROADCASTI32X4 byteSwap<>(SB), SWAP

// compress does the 64 rounds of one block. It uses R8 and DX.
TEXT compress<>(SB), NOSPLIT, $0
	LEAQ ·rounds(SB), R8
	MOVQ $3, DX

sixteen:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0); SCHEDULE(Z16, Z17, Z25, Z30)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 4); SCHEDULE(Z17, Z18, Z26, Z31)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 8); SCHEDULE(Z18, Z19, Z27, Z16)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 12); SCHEDULE(Z19, Z20, Z28, Z17)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 16); SCHEDULE(Z20, Z21, Z29, Z18)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 20); SCHEDULE(Z21, Z22, Z30, Z19)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 24); SCHEDULE(Z22, Z23, Z31, Z20)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 28); SCHEDULE(Z23, Z24, Z16, Z21)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 32); SCHEDULE(Z24, Z25, Z17, Z22)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 36); SCHEDULE(Z25, Z26, Z18, Z23)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 40); SCHEDULE(Z26, Z27, Z19, Z24)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 44); SCHEDULE(Z27, Z28, Z20, Z25)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 48); SCHEDULE(Z28, Z29, Z21, Z26)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 52); SCHEDULE(Z29, Z30, Z22, Z27)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 56); SCHEDULE(Z30, Z31, Z23, Z28)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 60); SCHEDULE(Z31, Z16, Z24, Z29)
	ADDQ $64, R8
	DECQ DX
	JNZ  sixteen

	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z16, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z17, 4)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z18, 8)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z19, 12)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z20, 16)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z21, 20)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z22, 24)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z23, 28)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z24, 32)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z25, 36)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z26, 40)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z27, 44)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z28, 48)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z29, 52)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z30, 56)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z31, 60)
	RET

// func sumSixteen(digests *[16][32]byte, messages *[16][192]byte, blocks int)
TEXT ·sumSixteen(SB), NOSPLIT, $0-24
	MOVQ            digests+0(FP), DI
	MOVQ            messages+8(FP), SI
	MOVQ            blocks+16(FP), CX
	CONSTANTS
	EACH(START)

block:
	EACH(SAVE)
	LOAD(0, Z16); LOAD(1, Z17); LOAD(2, Z18); LOAD(3, Z19)
	LOAD(4, Z20); LOAD(5, Z21); LOAD(6, Z22); LOAD(7, Z23)
	LOAD(8, Z24); LOAD(9, Z25); LOAD(10, Z26); LOAD(11, Z27)
	LOAD(12, Z28); LOAD(13, Z29); LOAD(14, Z30); LOAD(15, Z31)
	TRANSPOSE_WORDS
	CALL compress<>(SB)
	EACH(CARRY)
	ADDQ $64, SI
	DECQ CX
	JNZ  block

	TRANSPOSE_DIGESTS
	EACH(FINISH)
	VZEROUPPER
	RET

// AT leaves in AX the offset of the hash that one of a Pair's three fields names.
#define AT(lane, field) MOVL (lane*12+field*4)(SI), AX; SHLQ $5, AX

#define GATHER(lane, low, w) \
	AT(lane, 1); VMOVDQU32 (BX)(AX*1), low;            \
	AT(lane, 2); VINSERTI64X4 $1, (BX)(AX*1), w, w; \
	VPSHUFB SWAP, w, w

// SHIFT moves a word of the message along by the domain's byte.
#define SHIFT(before, w) VPSHRDD $8, before, w, w
#define ZERO(w)          VPXORD w, w, w

#define SCATTER(i, low, x) \
	VPSHUFB SWAP, x, x;                     \
	AT((2*i), 0); VMOVDQU low, (BX)(AX*1); \
	AT((2*i+1), 0); VEXTRACTI64X4 $1, x, (BX)(AX*1)

// func sumSixteenPairs(hashes *[32]byte, pairs *[16]Pair, domain uint32)
TEXT ·sumSixteenPairs(SB), 0, $576-20
	MOVQ hashes+0(FP), BX
	MOVQ pairs+8(FP), SI
	LEAQ 63(SP), DI
	ANDQ $-64, DI
	CONSTANTS
	EACH(START)
	EACH(SAVE)
	GATHER(0, Y16, Z16); GATHER(1, Y17, Z17); GATHER(2, Y18, Z18); GATHER(3, Y19, Z19)
	GATHER(4, Y20, Z20); GATHER(5, Y21, Z21); GATHER(6, Y22, Z22); GATHER(7, Y23, Z23)
	GATHER(8, Y24, Z24); GATHER(9, Y25, Z25); GATHER(10, Y26, Z26); GATHER(11, Y27, Z27)
	GATHER(12, Y28, Z28); GATHER(13, Y29, Z29); GATHER(14, Y30, Z30); GATHER(15, Y31, Z31)
	TRANSPOSE_WORDS
	VPSLLD       $24, Z31, Z15 // the last byte begins the second block
	MOVL         domain+16(FP), AX
	VPBROADCASTD AX, Z11
	SHIFT(Z30, Z31); SHIFT(Z29, Z30); SHIFT(Z28, Z29); SHIFT(Z27, Z28)
	SHIFT(Z26, Z27); SHIFT(Z25, Z26); SHIFT(Z24, Z25); SHIFT(Z23, Z24)
	SHIFT(Z22, Z23); SHIFT(Z21, Z22); SHIFT(Z20, Z21); SHIFT(Z19, Z20)
	SHIFT(Z18, Z19); SHIFT(Z17, Z18); SHIFT(Z16, Z17); SHIFT(Z11, Z16)
	CALL compress<>(SB)
	EACH(CARRY)
	EACH(SAVE)

	MOVL         $0x800000, AX
	VPBROADCASTD AX, Z16
	VPORD        Z15, Z16, Z16
	ZERO(Z17); ZERO(Z18); ZERO(Z19); ZERO(Z20); ZERO(Z21); ZERO(Z22); ZERO(Z23)
	ZERO(Z24); ZERO(Z25); ZERO(Z26); ZERO(Z27); ZERO(Z28); ZERO(Z29); ZERO(Z30)
	MOVL         $(65*8), AX
	VPBROADCASTD AX, Z31
	CALL         compress<>(SB)
	EACH(CARRY)
	TRANSPOSE_DIGESTS
	SCATTER(0, Y0, Z0); SCATTER(1, Y1, Z1); SCATTER(2, Y2, Z2); SCATTER(3, Y3, Z3)
	SCATTER(4, Y4, Z4); SCATTER(5, Y5, Z5); SCATTER(6, Y6, Z6); SCATTER(7, Y7, Z7)
	VZEROUPPER
	RET

// PAD does one block. Z16 has the length in each byte, and Z17 the end mark. A masked load touches no other bytes.
#define PAD(offset) \
	VMOVDQU8   places<>+offset(SB), Z18; \
	VPCMPUB    $1, Z16, Z18, K1;         \
	VPCMPUB    $0, Z16, Z18, K2;         \
	VMOVDQU8.Z offset(SI), K1, Z18;      \
	VMOVDQU8   Z17, K2, Z18;             \
	VMOVDQU8   Z18, offset(DI)

// func copyPadded(to *[192]byte, message []byte, blocks int)
TEXT ·copyPadded(SB), NOSPLIT, $0-40
	MOVQ         to+0(FP), DI
	MOVQ         message_base+8(FP), SI
	MOVQ         message_len+16(FP), AX
	MOVQ         blocks+32(FP), CX
	MOVL         $0x80, DX
	VPBROADCASTB AX, Z16
	VPBROADCASTB DX, Z17
	PAD(0); PAD(64); PAD(128)
	SHLQ         $3, AX
	BSWAPQ       AX
	SHLQ         $6, CX
	MOVQ         AX, -8(DI)(CX*1)
	RET

// Each of these bytes is its own offset.
#define PLACES8(i)  DATA places<>+(8*(i))(SB)/8, $(0x0706050403020100+0x0808080808080808*(i))
#define PLACES32(i) PLACES8(i); PLACES8(i+1); PLACES8(i+2); PLACES8(i+3)
PLACES32(0); PLACES32(4); PLACES32(8); PLACES32(12); PLACES32(16); PLACES32(20)
GLOBL places<>(SB), RODATA|NOPTR, $192

// These interleave the low and the high halves of two registers.
WORD4(zipLow<>, 0, 0, 16, 1, 17)
WORD4(zipLow<>, 4, 2, 18, 3, 19)
WORD4(zipLow<>, 8, 4, 20, 5, 21)
WORD4(zipLow<>, 12, 6, 22, 7, 23)
GLOBL zipLow<>(SB), RODATA|NOPTR, $64

WORD4(zipHigh<>, 0, 24, 8, 25, 9)
WORD4(zipHigh<>, 4, 26, 10, 27, 11)
WORD4(zipHigh<>, 8, 28, 12, 29, 13)
WORD4(zipHigh<>, 12, 30, 14, 31, 15)
GLOBL zipHigh<>(SB), RODATA|NOPTR, $64

WORD4(byteSwap<>, 0, 0x00010203, 0x04050607, 0x08090a0b, 0x0c0d0e0f)
GLOBL byteSwap<>(SB), RODATA|NOPTR, $16

// The constants of FIPS 180-4.
WORD4(initial<>, 0, 0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a)
WORD4(initial<>, 4, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19)
GLOBL initial<>(SB), RODATA|NOPTR, $32

WORD4(·rounds, 0, 0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5)
WORD4(·rounds, 4, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5)
WORD4(·rounds, 8, 0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3)
WORD4(·rounds, 12, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174)
WORD4(·rounds, 16, 0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc)
WORD4(·rounds, 20, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da)
WORD4(·rounds, 24, 0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7)
WORD4(·rounds, 28, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967)
WORD4(·rounds, 32, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13)
WORD4(·rounds, 36, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85)
WORD4(·rounds, 40, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3)
WORD4(·rounds, 44, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070)
WORD4(·rounds, 48, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5)
WORD4(·rounds, 52, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3)
WORD4(·rounds, 56, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208)
WORD4(·rounds, 60, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2)
GLOBL ·rounds(SB), RODATA|NOPTR, $256
