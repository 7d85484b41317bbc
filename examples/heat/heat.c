// Heat spreads from random hot spots in a plate, four cells at a time with SIMD.
// Each shard writes the temperature of the hottest cell that is left.
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <wasm_simd128.h>

enum { SIDE = 128, SPOTS = 20 };

// A cold border one cell wide surrounds the plate.
typedef float Plate[SIDE + 2][SIDE + 2];
static Plate plates[2];

static void spread(Plate from, Plate to) {
  for (int y = 1; y <= SIDE; y++)
    for (int x = 1; x <= SIDE; x += 4) {
      v128_t sides = wasm_f32x4_add(wasm_v128_load(&from[y][x - 1]), wasm_v128_load(&from[y][x + 1]));
      v128_t ends = wasm_f32x4_add(wasm_v128_load(&from[y - 1][x]), wasm_v128_load(&from[y + 1][x]));
      v128_t all = wasm_f32x4_add(wasm_f32x4_add(sides, ends), wasm_v128_load(&from[y][x]));
      wasm_v128_store(&to[y][x], wasm_f32x4_mul(all, wasm_f32x4_splat(0.2f)));
    }
}

int main(int argc, char **argv) {
  if (argc != 2) {
    fprintf(stderr, "usage: kernel STEPS\n"); // goes to the shard's log
    return 1;
  }
  int steps = atoi(argv[1]);

  // In the sandbox, random bytes depend only on the job's seed and the shard.
  uint8_t spots[SPOTS][2];
  getentropy(spots, sizeof spots);
  for (int i = 0; i < SPOTS; i++) plates[0][1 + spots[i][0] % SIDE][1 + spots[i][1] % SIDE] += 1000;

  for (int step = 0; step < steps; step++) spread(plates[step % 2], plates[1 - step % 2]);

  double hottest = 0;
  for (int y = 1; y <= SIDE; y++)
    for (int x = 1; x <= SIDE; x++)
      if (plates[steps % 2][y][x] > hottest) hottest = plates[steps % 2][y][x];

  FILE *out = fopen("/out/hottest", "wb");
  return !out || fwrite(&hottest, sizeof hottest, 1, out) != 1 || fclose(out);
}
