// Three kinds of work that simulations are made of: kernel solver|loop|calls SIZE.
// Each writes one f64, which is the same natively and in the sandbox.
#include <math.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#ifndef OUT
#define OUT "/out/result"
#endif

enum { SIDE = 160 };
static double bed[SIDE][SIDE], depth[SIDE][SIDE], east[SIDE][SIDE], south[SIDE][SIDE];

static uint64_t state = 1;

static double uniform(void) {
  state = state * 6364136223846793005u + 1442695040888963407u;
  return (int64_t)(state >> 11) * 0x1p-53;
}

static inline double larger(double a, double b) { return a > b ? a : b; }

// flow advances the flow over one face by the local inertial equation.
static inline double flow(double q, double bed1, double depth1, double bed2, double depth2) {
  const double gravity = 9.81, step = 0.2, cell = 10, friction = 0.0016;
  double level1 = bed1 + depth1, level2 = bed2 + depth2, h = larger(level1, level2) - larger(bed1, bed2);
  if (h < 1e-3) return 0;
  return (q - gravity * h * step * (level2 - level1) / cell) / (1 + gravity * step * friction * fabs(q) / (h * h * sqrt(h)));
}

// solver is a flood over rough ground: a stencil, which stores most of what it computes.
static double solver(long steps) {
  for (int y = 0; y < SIDE; y++)
    for (int x = 0; x < SIDE; x++) bed[y][x] = uniform() * 0.2, depth[y][x] = x < SIDE / 2 ? 2 : 0.5;
  while (steps--) {
    for (int y = 1; y < SIDE - 1; y++)
      for (int x = 1; x < SIDE - 1; x++) {
        east[y][x] = flow(east[y][x], bed[y][x], depth[y][x], bed[y][x + 1], depth[y][x + 1]);
        south[y][x] = flow(south[y][x], bed[y][x], depth[y][x], bed[y + 1][x], depth[y + 1][x]);
      }
    for (int y = 1; y < SIDE - 1; y++)
      for (int x = 1; x < SIDE - 1; x++)
        depth[y][x] = larger(0, depth[y][x] + 0.02 * (east[y][x - 1] - east[y][x] + south[y - 1][x] - south[y][x]));
  }
  return depth[SIDE / 2][SIDE / 2];
}

// loop is a Monte Carlo sum of losses, which stays in registers.
static double loop(long thousands) {
  double sum = 0, squares = 0;
  for (long i = 0; i < 1000 * thousands; i++) {
    double level = uniform() * 3 - uniform(), value = 1e5 + 2e5 * uniform();
    double loss = value * (0.1 + level * (0.35 + level * (-0.08 + level * (0.011 - level * 0.0006))));
    sum += loss, squares += loss * loss;
  }
  return sqrt(squares) / sum;
}

static double curve(double x) { return x / (1 + x * x); }

// area integrates by halving: little but calls, which is the worst case for the depth counter.
static double area(double from, double to, long halvings) {
  double middle = (from + to) / 2;
  return halvings ? area(from, middle, halvings - 1) + area(middle, to, halvings - 1) : (to - from) * curve(middle);
}

int main(int argc, char **argv) {
  if (argc != 3) return 2;
  long size = atol(argv[2]);
  double result = !strcmp(argv[1], "solver") ? solver(size) : !strcmp(argv[1], "loop") ? loop(size) : area(0, 10, size);
  FILE *out = fopen(OUT, "wb");
  return !out || fwrite(&result, sizeof result, 1, out) != 1 || fclose(out);
}
