// A kernel that writes a file or reads one, and costs next to nothing.
//
//   kernel BYTES
//
// It writes random bytes to /out/file: from half of BYTES to one and a half times as many. If BYTES
// is 0 it reads /in/files/SHARD instead. Either way /out/sums gets one i64 that sums the bytes up.
// So a job that reads another's files has the same sums.
#include <stddef.h>
#include <stdint.h>
#include <wasi/api.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) name
int WASI(args_get)(char **, char *);
int WASI(args_sizes_get)(size_t *, size_t *);
int WASI(environ_get)(char **, char *);
int WASI(random_get)(void *, size_t);
int WASI(path_open)(int, int, const char *, size_t, int, uint64_t, uint64_t, int, int *);
int WASI(fd_read)(int, const __wasi_iovec_t *, size_t, size_t *);
int WASI(fd_write)(int, const __wasi_ciovec_t *, size_t, size_t *);

enum { IN = 3, OUT = 4, CHUNK = 6000 };

static char *args[2], arg_text[256], *environ[3], environ_text[256], path[32] = "files/";
static uint64_t chunk[CHUNK], state, sum;

// next is SplitMix64.
static uint64_t next(void) {
  uint64_t z = state += 0x9e3779b97f4a7c15;
  z = (z ^ z >> 30) * 0xbf58476d1ce4e5b9;
  z = (z ^ z >> 27) * 0x94d049bb133111eb;
  return z ^ z >> 31;
}

static int create(const char *name, size_t length) {
  int fd;
  if (path_open(OUT, 0, name, length, __WASI_OFLAGS_CREAT, __WASI_RIGHTS_FD_WRITE, 0, 0, &fd)) __builtin_trap();
  return fd;
}

static void write_file(uint64_t bytes) {
  int fd = create("file", 4);
  for (uint64_t words = (bytes / 2 + next() % (bytes + 1)) / 8; words;) {
    size_t filled = words < CHUNK ? words : CHUNK, written;
    for (size_t i = 0; i < filled; i++) sum = sum * 31 + (chunk[i] = next());
    fd_write(fd, &(__wasi_ciovec_t){(uint8_t *)chunk, 8 * filled}, 1, &written);
    words -= filled;
  }
}

static void read_file(void) {
  size_t length = sizeof "files/" - 1;
  environ_get(environ, environ_text);
  for (const char *digit = environ[0] + sizeof "TIDEPOOL_SHARD=" - 1; *digit; digit++) path[length++] = *digit;
  int fd;
  if (path_open(IN, 0, path, length, 0, __WASI_RIGHTS_FD_READ, 0, 0, &fd)) __builtin_trap();
  for (size_t size; !fd_read(fd, &(__wasi_iovec_t){(uint8_t *)chunk, sizeof chunk}, 1, &size) && size;)
    for (size_t i = 0; i < size / 8; i++) sum = sum * 31 + chunk[i];
}

void _start(void) {
  size_t count, size;
  args_sizes_get(&count, &size);
  if (count != 2 || size > sizeof arg_text) __builtin_trap();
  args_get(args, arg_text);
  random_get(&state, sizeof state);
  uint64_t bytes = 0;
  for (const char *digit = args[1]; *digit; digit++) bytes = bytes * 10 + *digit - '0';
  if (bytes) write_file(bytes);
  else read_file();
  sum >>= 32;
  fd_write(create("sums", 4), &(__wasi_ciovec_t){(uint8_t *)&sum, sizeof sum}, 1, &size);
}
