// Uses the instructions for vectors and for blocks of memory, and counts those that move other bytes than a plain loop does.
#include <stdio.h>
#include <wasm_simd128.h>

static unsigned char bytes[64], *volatile from = bytes, *volatile to = bytes + 32;
static int wrong;

// Checks that some bytes came from the source's start to a place, and clears the destination.
static void expect(int place, int count) {
	for (int i = 0; i < count; i++)
		wrong += ((volatile unsigned char *)to)[place + i] != i + 1;
	for (int i = 0; i < 32; i++)
		((volatile unsigned char *)to)[i] = 0;
}

#define LANES(bits) \
	wasm_v128_store(to, wasm_v128_load##bits##_splat(from)), expect(16 - bits / 8, bits / 8); \
	wasm_v128_store(to, wasm_v128_load##bits##_lane(from, wasm_v128_load(to), 1)), expect(bits / 8, bits / 8); \
	vector = wasm_v128_load(from), wasm_v128_store##bits##_lane(to + 3, vector, 0), expect(3, bits / 8)

int main(void) {
	volatile v128_t vector;
	volatile size_t count = 20;
	for (int i = 0; i < 32; i++)
		from[i] = i + 1;
	LANES(8);
	LANES(16);
	LANES(32);
	LANES(64);
	wasm_v128_store(to, wasm_v128_load32_zero(from)), expect(0, 4);
	wasm_v128_store(to, wasm_v128_load64_zero(from)), expect(0, 8);
	wasm_v128_store(to, wasm_u16x8_load8x8(from)), expect(0, 1);
	wasm_v128_store(to, wasm_u32x4_load16x4(from)), expect(0, 2);
	wasm_v128_store(to, wasm_u64x2_load32x2(from)), expect(0, 4);
	__builtin_memmove(to + 5, from, count), wrong += to[25] != 0, expect(5, 20);
	__builtin_memset(to + 2, 1, count), wrong += to[1] != 0 || to[22] != 0, expect(21, 1);
	wrong += __builtin_wasm_memory_grow(0, 1 << 20) != (size_t)-1;
	printf("%d were wrong\n", wrong);
}
