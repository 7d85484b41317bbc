// The kernel of the test vectors for failed shards and standard output. It keeps its names and lines.
//
//   clang-19 --target=wasm32 -O1 -gline-tables-only -fdebug-compilation-dir=. -nostdlib -fno-builtin faulty.c -o faulty.wasm
//
// Its arguments are N and R. A shard whose index leaves R when divided by N fails, each in turn in one of six ways.
// Any other writes two f64s to /out/x: 1, and a number from its seed and from /in/from/INDEX, if that is there.
// All print their index, and write to standard error too.
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
#define APART __attribute__((noinline)) static
typedef struct { const void *base; uint32_t size; } iovec;
WASI(args_get)(char **, char *);
WASI(environ_get)(char **, char *);
WASI(clock_time_get)(int, uint64_t, uint64_t *);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(fd_filestat_get)(int, uint64_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);
__attribute__((import_module("wasi_snapshot_preview1"), import_name("proc_exit"))) void proc_exit(int);

enum { STDOUT = 1, STDERR = 2, IN = 3, OUT = 4, CREATE = 1, MAY_READ = 2, MAY_WRITE = 64 };
enum { TRAPS, EXITS, WRITES_NOTHING, WRITES_NAN, GOES_TOO_DEEP, WRITES_HALF, WAYS };

static volatile int zero, sink;

static uint64_t number(const char *digits) {
  uint64_t n = 0;
  while (*digits) n = 10 * n + (*digits++ - '0');
  return n;
}

static void put(int fd, const void *bytes, uint32_t size) { fd_write(fd, &(iovec){bytes, size}, 1, &size); }

APART void divide(int n) { sink = n / zero; }

// dive ends, but only far past the limit on the depth of calls.
APART void dive(int calls) {
  if (calls > 0) dive(calls - 1), sink++;
}

void _start(void) {
  static char arg_text[64], variable_text[256], *args[3], *variables[4];
  args_get(args, arg_text);
  environ_get(variables, variable_text);
  const char *index = variables[0] + sizeof "TIDEPOOL_SHARD", *seed = variables[2] + sizeof "TIDEPOOL_SEED";
  uint32_t digits = 0;
  while (index[digits]) digits++;
  put(STDOUT, "shard ", 6), put(STDERR, "(noise)", 7), put(STDOUT, index, digits), put(STDOUT, "\n", 1);

  uint64_t shard = number(index), period = number(args[1]), state, status[8];
  int fd, way = shard % period == number(args[2]) ? shard / period % WAYS : WAYS;
  clock_time_get(0, 0, &state);
  while (*seed) state = state * 31 + *seed++;
  if (!path_open(IN, 0, "from", 4, 0, MAY_READ, 0, 0, &fd) && !path_open(fd, 0, index, digits, 0, MAY_READ, 0, 0, &fd))
    fd_filestat_get(fd, status), state += status[4] << 60;
  if (way == TRAPS) divide(digits);
  if (way == EXITS) proc_exit(3);
  if (way == WRITES_NOTHING) return;
  if (way == GOES_TOO_DEEP) dive(500000);
  path_open(OUT, 0, "x", 1, CREATE, MAY_WRITE, 0, 0, &fd);
  fd_filestat_get(fd, status);
  double row[] = {1, way == WRITES_NAN ? __builtin_nan("") : (double)(int64_t)(state + (status[1] << 50)) / (1ull << state % 64)};
  put(fd, row, way == WRITES_HALF ? 8 : 16);
}
