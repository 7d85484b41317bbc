// The kernel of the test vectors for kept files. Shard i reads /in/salt and /in/from/i, if they are there.
// It writes one i64 that depends on them to /out/x, and (i mod 5) × SIZE bytes to /out/made.
// Its arguments are SIZE, and any second one to walk /in/from and try some odd paths too.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all relay.c -o relay.wasm
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
typedef struct { void *base; uint32_t size; } iovec;
typedef struct __attribute__((packed)) { uint64_t next, inode; uint32_t length, type; char name[40]; } entry;
WASI(args_sizes_get)(uint32_t *, uint32_t *);
WASI(args_get)(char **, char *);
WASI(environ_get)(char **, char *);
WASI(random_get)(void *, uint32_t);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(path_filestat_get)(int, int, const char *, uint32_t, uint64_t *);
WASI(path_unlink_file)(int, const char *, uint32_t);
WASI(fd_readdir)(int, void *, uint32_t, uint64_t, uint32_t *);
WASI(fd_filestat_get)(int, uint64_t *);
WASI(fd_read)(int, iovec *, int, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);
WASI(fd_close)(int);

enum { IN = 3, OUT = 4, CREATE = 1, MAY_READ = 2, MAY_WRITE = 64 };

static uint64_t state;
static uint8_t piece[8192];

static void mix(uint64_t x) { state = (state ^ x ^ state >> 31) * 0x100000001b3; }

static void absorb(const void *bytes, uint32_t size) {
  for (uint32_t i = 0; i < size; i++) mix(((const uint8_t *)bytes)[i]);
}

static void absorb_status(int fd) {
  uint64_t status[8];
  mix(fd_filestat_get(fd, status));
  absorb(status, sizeof status);
}

static uint32_t length_of(const char *text) {
  uint32_t length = 0;
  while (text[length]) length++;
  return length;
}

static void read_file(int folder, const char *name, uint32_t length) {
  int fd;
  if (path_open(folder, 0, name, length, 0, MAY_READ, 0, 0, &fd)) return;
  for (uint32_t size = 1; size > 0; absorb(piece, size)) mix(fd_read(fd, &(iovec){piece, 1 + state % sizeof piece}, 1, &size));
  fd_close(fd);
}

static void try_path(const char *path) {
  uint64_t status[8];
  int error = path_filestat_get(IN, 0, path, length_of(path), status);
  error ? mix(error) : absorb(status, sizeof status);
  mix(path_unlink_file(IN, path, length_of(path)));
  for (int how = 0, fd; how < 32; how++) {
    mix(error = path_open(IN, 0, path, length_of(path), how % 16, how < 16 ? MAY_READ : MAY_WRITE, 0, 0, &fd));
    if (!error) absorb_status(fd), fd_close(fd);
  }
}

static void walk(int folder) {
  static const char *const paths[] = {"from", "from/", "from/..", "./from/./1", "from//1", "from/1/", "from/1/.", "from/01", "from/00",
                                      "from/+1", "from/-0", "from/1 ", "from/1e1", "from/0x1", "from/1_0", "from/129", "from/130",
                                      "from/4294967297", "from/18446744073709551617", "salt"};
  entry e;
  uint32_t size;
  for (uint64_t cookie = 0; !fd_readdir(folder, &e, sizeof e, cookie, &size) && size > 0; cookie = e.next) {
    absorb(&e, size);
    read_file(folder, e.name, e.length);
  }
  mix(fd_readdir(folder, &e, sizeof e, -1, &size)), mix(size);
  for (uint32_t i = 0; i < sizeof paths / sizeof *paths; i++) try_path(paths[i]);
}

void _start(void) {
  static char arg_bytes[256], variable_bytes[256], *args[8], *variables[3];
  uint32_t count, size = 0, moved;
  int fd;
  args_sizes_get(&count, &moved);
  args_get(args, arg_bytes);
  environ_get(variables, variable_bytes);
  const char *shard = variables[0] + sizeof "TIDEPOOL_SHARD";
  for (const char *digit = args[1]; *digit; digit++) size = 10 * size + *digit - '0';
  size *= (shard[length_of(shard) - 1] - '0') % 5;

  random_get(&state, sizeof state);
  read_file(IN, "salt", 4);
  if (!path_open(IN, 0, "from", 4, 0, MAY_READ, 0, 0, &fd)) {
    read_file(fd, shard, length_of(shard));
    if (count > 2) walk(fd);
  }
  path_open(OUT, 0, "made", 4, CREATE, MAY_WRITE, 0, 0, &fd);
  if (count > 2) absorb_status(fd);
  for (; size > 0; size -= moved) {
    moved = size < sizeof piece ? size : sizeof piece;
    for (uint32_t i = 0; i < moved; i++) mix(i), piece[i] = state >> 56;
    fd_write(fd, &(iovec){piece, moved}, 1, &moved);
  }
  path_open(OUT, 0, "x", 1, CREATE, MAY_WRITE, 0, 0, &fd);
  fd_write(fd, &(iovec){&state, sizeof state}, 1, &moved);
}
