// A kernel that writes a flood map and costs next to nothing.
//
//   kernel CELLS WET [scattered]
//
// It writes CELLS f64 depths to /out/sums, of which exactly WET are random and the
// rest zero. The wet cells lie along a winding river, in rows of 500, and each shard
// floods more of one bank or the other. With scattered they lie anywhere, which is
// the worst case: the sum of a few shards then has no zero left to compress.
#include <stddef.h>
#include <stdint.h>
#include <wasi/api.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) name
int WASI(args_get)(char **, char *);
int WASI(args_sizes_get)(size_t *, size_t *);
int WASI(random_get)(void *, size_t);
int WASI(path_open)(int, int, const char *, size_t, int, uint64_t, uint64_t, int, int *);
int WASI(fd_write)(int, const __wasi_ciovec_t *, size_t, size_t *);

enum { OUT = 4, ROW = 500, ROWS_AT_ONCE = 12 };

static char *args[4], arg_text[256];
static double chunk[ROW * ROWS_AT_ONCE];
static uint64_t state;

static uint64_t number(const char *digits) {
  uint64_t n = 0;
  for (; *digits; digits++) n = n * 10 + *digits - '0';
  return n;
}

// next is SplitMix64.
static uint64_t next(void) {
  uint64_t z = state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

static uint32_t below(uint32_t limit) { return (next() >> 32) * limit >> 32; }

// depth is above 0 and at most 4 m, and uses every bit.
static double depth(void) { return (int64_t)((next() >> 11) + 1) * 0x1p-51; }

static void scatter(double *row, uint32_t cells, uint32_t wet) {
  while (wet) {
    double *cell = row + below(cells);
    if (*cell == 0) *cell = depth(), wet--;
  }
}

// flood wets a run of cells that holds the river's channel, with a share of 256 of them on its left.
static void flood(double *row, uint32_t cells, uint32_t wet, uint32_t number, uint32_t left_share) {
  uint32_t bend = number % 200, channel = cells * (150 + (bend < 100 ? bend : 200 - bend) * 2) / ROW;
  uint32_t left = wet * left_share >> 8, start = channel < left ? 0 : channel - left;
  if (start > cells - wet) start = cells - wet;
  for (uint32_t i = 0; i < wet; i++) row[start + i] = depth();
}

void _start(void) {
  size_t count, size, written;
  args_sizes_get(&count, &size);
  if (count < 3 || count > 4 || size > sizeof arg_text) __builtin_trap();
  args_get(args, arg_text);
  random_get(&state, sizeof state);
  uint64_t cells = number(args[1]), wet = number(args[2]);
  int fd;
  if (wet > cells || path_open(OUT, 0, "sums", 4, __WASI_OFLAGS_CREAT, __WASI_RIGHTS_FD_WRITE, 0, 0, &fd)) __builtin_trap();

  uint32_t left_share = below(257);
  for (uint64_t done = 0; done < cells;) {
    uint32_t filled = 0;
    __builtin_memset(chunk, 0, sizeof chunk);
    for (int i = 0; i < ROWS_AT_ONCE && done < cells; i++) {
      uint32_t length = cells - done < ROW ? cells - done : ROW;
      uint32_t wet_here = (done + length) * wet / cells - done * wet / cells;
      if (count == 4) scatter(chunk + filled, length, wet_here);
      else flood(chunk + filled, length, wet_here, done / ROW, left_share);
      filled += length, done += length;
    }
    fd_write(fd, &(__wasi_ciovec_t){(uint8_t *)chunk, 8 * filled}, 1, &written);
  }
}
