// The kernel of the test vectors. It has no C library, so that it stays small.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all kernel.c -o kernel.wasm
//
// Its arguments are a mode and a number N:
//
//   all N    every reducer at both types, from the seed, the input "salt", random bytes and the clock
//   one N    /out/x is one f64, after N steps of busy work
//   wide N   /out/x is N f64s, mixed with a piece of the input "salt"
//   fail N   like "one", but shards from N on write a log and trap
//   spin N   like "one", but shard N never ends
//   big N    /out/x is 1e308
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
typedef struct { const void *base; uint32_t size; } iovec;
WASI(args_get)(char **, char *);
WASI(environ_get)(char **, char *);
WASI(random_get)(void *, uint32_t);
WASI(clock_time_get)(int, uint64_t, uint64_t *);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(fd_pread)(int, iovec *, int, uint64_t, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);

enum { STDOUT = 1, IN = 3, OUT = 4, CREATE = 1, MAY_READ = 2 | 4, MAY_WRITE = 64 };
typedef union { int64_t i; double f; } value;

static uint64_t state;

// next is SplitMix64.
static uint64_t next(void) {
  uint64_t z = state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

static uint32_t length(const char *text) {
  uint32_t n = 0;
  while (text[n]) n++;
  return n;
}

static uint64_t number(const char *digits) {
  uint64_t n = 0;
  while (*digits) n = 10 * n + (*digits++ - '0');
  return n;
}

static void absorb(const char *bytes, uint32_t size) {
  while (size--) state = next() ^ (uint8_t)*bytes++;
}

static int open_file(int folder, const char *name) {
  int fd;
  if (path_open(folder, 0, name, length(name), folder == OUT ? CREATE : 0, folder == OUT ? MAY_WRITE : MAY_READ, 0, 0, &fd))
    __builtin_trap();
  return fd;
}

static void put(int fd, const void *bytes, uint32_t size) {
  uint32_t written;
  fd_write(fd, &(iovec){bytes, size}, 1, &written);
}

static void absorb_salt(uint64_t offset) {
  char piece[64];
  uint32_t size;
  fd_pread(open_file(IN, "salt"), &(iovec){piece, sizeof piece}, 1, offset, &size);
  absorb(piece, size);
}

// any_float has a wide range of sizes, so that sums depend on their order.
static double any_float(void) { return (double)(int64_t)next() / (double)(1ull << next() % 64); }

// all writes rows of three: a value that often ties, a large one, and the shard.
static void all(uint64_t shard) {
  static const char *const names[] = {"sum_f", "sum_i", "min_f", "min_i", "max_f", "max_i", "top_f", "top_i", "concat_f", "concat_i"};
  uint64_t noise[2];
  random_get(&noise[0], 8);
  clock_time_get(1, 0, &noise[1]);
  absorb((char *)noise, sizeof noise);
  absorb_salt(0);
  for (int k = 0; k < 10; k++) {
    int fd = open_file(OUT, names[k]);
    for (int rows = k < 6 ? 1 : next() % 4; rows > 0; rows--) {
      value ints[] = {{.i = (int64_t)(next() % 3) - 1}, {.i = (int64_t)(next() >> 1)}, {.i = -(int64_t)shard}};
      value floats[] = {{.f = next() % 2 ? -0.0 : 0.0}, {.f = any_float()}, {.f = shard * 1e-7}};
      put(fd, k % 2 ? ints : floats, sizeof ints);
    }
  }
}

static void wide(uint64_t count) {
  double piece[500];
  int fd = open_file(OUT, "x");
  absorb_salt(next() % 100000000);
  while (count > 0) {
    uint32_t n = count < 500 ? count : 500;
    for (uint32_t i = 0; i < n; i++) piece[i] = any_float();
    put(fd, piece, 8 * n);
    count -= n;
  }
}

void _start(void) {
  char *args[3], *variables[3], arg_text[64], variable_text[256];
  args_get(args, arg_text);
  environ_get(variables, variable_text);
  uint64_t shard = 0, n = number(args[2]);
  for (int i = 0; i < 3; i++) {
    const char *name = variables[i] + length("TIDEPOOL_");
    if (name[1] == 'H') shard = number(name + length("SHARD="));
    if (name[1] == 'E') absorb(name + length("SEED="), 64);
  }
  double x = any_float();
  switch (args[1][0]) {
  case 'a': return all(shard);
  case 'w': return wide(n);
  case 'b': x = 1e308; break;
  case 'o': while (n--) x += any_float(); break;
  case 's': for (volatile int spinning = shard == n; spinning;) {} break;
  case 'f':
    put(STDOUT, "checking the levee\n", 19);
    if (shard >= n) __builtin_trap();
  }
  put(open_file(OUT, "x"), &x, sizeof x);
}
