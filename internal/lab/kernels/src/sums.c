// A kernel that costs next to nothing, for measuring and testing the pool around it.
//
//   kernel N [top] [read=INPUT] [trap=S] [exit=S] [loop=S] [oom=S] ...
//
// It writes N sums to /out/sums, and with top one row to /out/top. read=INPUT
// makes the sums depend on every byte of that input. The others make shard S
// trap, exit with code 3, never end or run out of memory, and may be repeated.
//
// It uses no C library, so its memory is one page and it makes few calls.
#include <stddef.h>
#include <stdint.h>
#include <wasi/api.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) name
int WASI(args_get)(char **, char *);
int WASI(args_sizes_get)(size_t *, size_t *);
int WASI(environ_get)(char **, char *);
int WASI(path_open)(int, int, const char *, size_t, int, uint64_t, uint64_t, int, int *);
int WASI(fd_read)(int, const __wasi_iovec_t *, size_t, size_t *);
int WASI(fd_write)(int, const __wasi_ciovec_t *, size_t, size_t *);
_Noreturn void WASI(proc_exit)(int);

enum { STDERR = 2, IN = 3, OUT = 4 };
enum { MAX_ARGS = 256, CHUNK = 4096 };

static char *args[MAX_ARGS], arg_text[8192], *environ[3], environ_text[256];
static uint64_t chunk[CHUNK];

static size_t length(const char *text) {
  size_t n = 0;
  while (text[n]) n++;
  return n;
}

static void put(int fd, const void *bytes, size_t size) {
  size_t written;
  fd_write(fd, &(__wasi_ciovec_t){bytes, size}, 1, &written);
}

static void say(const char *text) { put(STDERR, text, length(text)); }

static _Noreturn void fail(const char *text, int code) {
  say(text);
  proc_exit(code);
}

// after returns the rest of text if it starts with prefix.
static const char *after(const char *text, const char *prefix) {
  while (*prefix)
    if (*text++ != *prefix++) return NULL;
  return text;
}

// number reads digits, and keeps the low 64 bits.
static uint64_t number(const char *digits, int base) {
  uint64_t n = 0;
  for (; *digits; digits++) n = n * base + (*digits <= '9' ? *digits - '0' : *digits - 'a' + 10);
  return n;
}

// next is SplitMix64.
static uint64_t next(uint64_t *state) {
  uint64_t z = *state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

static int open_file(int folder, const char *name) {
  int fd, writes = folder == OUT;
  uint64_t rights = writes ? __WASI_RIGHTS_FD_WRITE : __WASI_RIGHTS_FD_READ;
  if (path_open(folder, 0, name, length(name), writes ? __WASI_OFLAGS_CREAT : 0, rights, 0, 0, &fd))
    fail("cannot open a file\n", 2);
  return fd;
}

static void absorb(const char *input, uint64_t *state) {
  int fd = open_file(IN, input);
  for (size_t size; !fd_read(fd, &(__wasi_iovec_t){(uint8_t *)chunk, sizeof chunk}, 1, &size) && size;) {
    while (size % 8) ((uint8_t *)chunk)[size++] = 0;
    for (size_t i = 0; i < size / 8; i++) *state = *state * 0x100000001b3 + chunk[i];
  }
}

static int names(const char *arg, const char *fault, uint64_t shard) {
  const char *digits = after(arg, fault);
  return digits && number(digits, 10) == shard;
}

static void misbehave(const char *arg, uint64_t shard) {
  if (names(arg, "exit=", shard)) fail("exiting as asked\n", 3);
  if (names(arg, "trap=", shard)) {
    say("trapping as asked\n");
    __builtin_trap();
  }
  if (names(arg, "loop=", shard)) {
    say("looping as asked\n");
    for (volatile int forever = 1; forever;) {}
  }
  if (names(arg, "oom=", shard)) {
    while (__builtin_wasm_memory_grow(0, 16) != SIZE_MAX) {}
    fail("out of memory\n", 1);
  }
}

void _start(void) {
  size_t count, size;
  args_sizes_get(&count, &size);
  if (count < 2 || count > MAX_ARGS || size > sizeof arg_text) fail("usage: kernel N [OPTION ...]\n", 2);
  args_get(args, arg_text);
  environ_get(environ, environ_text);
  uint64_t shard = number(after(environ[0], "TIDEPOOL_SHARD="), 10);
  uint64_t state = number(after(environ[2], "TIDEPOOL_SEED="), 16);

  int top = 0;
  for (size_t i = 2; i < count; i++) {
    if (after(args[i], "top")) top = 1;
    if (after(args[i], "read=")) absorb(after(args[i], "read="), &state);
    misbehave(args[i], shard);
  }

  // Losses in cents, spread evenly in their logarithm from about $1 to $2,700,000.
  int fd = open_file(OUT, "sums");
  uint64_t total = 0;
  for (uint64_t left = number(args[1], 10), n; (n = left < CHUNK ? left : CHUNK); left -= n) {
    for (size_t i = 0; i < n; i++) {
      uint64_t bits = next(&state);
      total += chunk[i] = 100 + (bits >> 36 >> (bits & 15));
    }
    put(fd, chunk, 8 * n);
  }
  if (top) put(open_file(OUT, "top"), (double[]){total, shard}, 16);
}
