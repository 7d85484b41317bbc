// The kernel of the test vectors for folders. It walks /in, and writes one i64 to /out/x
// that depends on every listing, status and byte that it meets, and on some odd paths.
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all tree.c -o tree.wasm
//
// That build is frozen, and a new job may not use it, since it recurses on a stack above its data. Other tests use this one:
//
//   clang-19 --target=wasm32 -O2 -nostdlib -fno-builtin -Wl,--strip-all,--stack-first tree.c -o tree-stack-first.wasm
#include <stdint.h>

#define WASI(name) __attribute__((import_module("wasi_snapshot_preview1"), import_name(#name))) int name
typedef struct { void *base; uint32_t size; } iovec;
typedef struct __attribute__((packed)) { uint64_t next, inode; uint32_t length, type; char name[256]; } entry;
WASI(random_get)(void *, uint32_t);
WASI(path_open)(int, int, const char *, uint32_t, int, uint64_t, uint64_t, int, int *);
WASI(path_filestat_get)(int, int, const char *, uint32_t, uint64_t *);
WASI(path_unlink_file)(int, const char *, uint32_t);
WASI(fd_readdir)(int, void *, uint32_t, uint64_t, uint32_t *);
WASI(fd_filestat_get)(int, uint64_t *);
WASI(fd_read)(int, iovec *, int, uint32_t *);
WASI(fd_write)(int, iovec *, int, uint32_t *);
WASI(fd_close)(int);

enum { IN = 3, OUT = 4, CREATE = 1, DIRECTORY = 2, FOLDER = 3, MAY_READ = 2, MAY_WRITE = 64 };

static uint64_t state;

static void mix(uint64_t x) { state = (state ^ x) * 0x100000001b3; }

static void absorb(const void *bytes, uint32_t size) {
  for (uint32_t i = 0; i < size; i++) mix(((const uint8_t *)bytes)[i]);
}

static void absorb_status(int fd) {
  uint64_t status[8];
  mix(fd_filestat_get(fd, status));
  absorb(status, sizeof status);
}

static void read_file(int fd) {
  static char piece[4096];
  for (uint32_t size = 1; size > 0; absorb(piece, size)) mix(fd_read(fd, &(iovec){piece, 1 + state % sizeof piece}, 1, &size));
}

static void walk(int folder) {
  entry e;
  uint32_t size;
  for (uint64_t cookie = 0; !fd_readdir(folder, &e, sizeof e, cookie, &size) && size > 0; cookie = e.next) {
    int fd;
    absorb(&e, size);
    if (path_open(folder, 0, e.name, e.length, 0, MAY_READ, 0, 0, &fd)) __builtin_trap();
    absorb_status(fd);
    e.type == FOLDER ? walk(fd) : read_file(fd);
    fd_close(fd);
  }
}

static void try_path(const char *path) {
  uint32_t length = 0;
  uint64_t status[8];
  while (path[length]) length++;
  int error = path_filestat_get(IN, 0, path, length, status);
  error ? mix(error) : absorb(status, sizeof status);
  mix(path_unlink_file(IN, path, length));
  for (int how = 0, fd; how < 32; how++) {
    mix(error = path_open(IN, 0, path, length, how % 16, how < 16 ? MAY_READ : MAY_WRITE, 0, 0, &fd));
    if (!error) absorb_status(fd), fd_close(fd);
  }
}

void _start(void) {
  static const char *const paths[] = {
      "tiles", "tiles/", "tiles/.", "tiles/..", "tiles/../tiles", "./tiles/./a/b", "tiles//a", "/tiles", "tiles/a/b/",
      "tiles/a/b/c", "tiles/a/new", "tiles/gone/new", "tiles/a.b", "tiles/a/deep/er/", "whole/", "whole/x"};
  int fd;
  uint32_t written;
  random_get(&state, sizeof state);
  walk(IN);
  for (uint32_t i = 0; i < sizeof paths / sizeof *paths; i++) try_path(paths[i]);
  path_open(OUT, 0, "x", 1, CREATE, MAY_WRITE, 0, 0, &fd);
  absorb_status(fd);
  fd_write(fd, &(iovec){&state, sizeof state}, 1, &written);
}
