// WORD4 sets four 32-bit words of a table, from word i on.
#define WORD4(name, i, a, b, c, d) \
	DATA name+(i*4)(SB)/4, $a; DATA name+(i*4+4)(SB)/4, $b; DATA name+(i*4+8)(SB)/4, $c; DATA name+(i*4+12)(SB)/4, $d
